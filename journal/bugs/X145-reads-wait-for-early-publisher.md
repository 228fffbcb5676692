# X145: reads are late during an early upload

## Who found it

It was already known.

## How it showed

Three reads took over 2 s in one run on 400 hosts.

## Cause

A piece that only the publisher has must cross its link.

## Why it is open

No other machine has those bytes, so nothing can send them sooner than the publisher does. Promise 4 does not cover an unfinished upload. Other
images' reads no longer wait for it (N1610).

## Test

`test/known/x145-*.sh` is expected to fail.
