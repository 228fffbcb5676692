# N139: a retry that passed soon after a failure was `cut short`

## Who found it

A model tester, working on the watch part.

## How it showed

Both runs on one kept disk counted as cut short.

## Cause

They had one key, the name and the time of the attach.

## Fix

A disk's record and its reports have `resumed`, the time at which it last ceased to be kept, and that takes the attach's place in
the key.

## Test

`TestARetryOnAResumedDiskIsAnotherGuest`, `TestARefusedDiskARetryAndADisputeInABrowser`.

## Cost

An optional field.
