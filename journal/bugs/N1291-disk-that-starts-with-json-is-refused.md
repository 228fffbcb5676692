# N1291: a raw disk that starts with JSON was refused

## Who found it

A model tester, attacking [N1201](N1201-long-json-published.md)'s fix, which caused it.

## How it showed

A disk of 1 MiB with 3 KB of JSON and then zeros, like a config drive, was refused as text.

## Cause

A whole first value counted as JSON, whatever followed.

## Fix

It does not if the first 68 KiB have a zero byte. That costs nothing.

## Test

The last disk of `TestAFailedDownloadTakesNoName` is refused without the fix.
