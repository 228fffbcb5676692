# N68: `run` changed arguments that were not UTF-8

## Who found it

A model tester, working on the jobs part.

## How it showed

A Latin-1 file name reached the command with U+FFFD in it, and the job wrote another file.

## Cause

kong passes every string through JSON.

## Fix

The command's arguments have a type that takes them as they are.

## Test

`TestRunPassesOnArgumentsByteForByte`.

## Cost

None.
