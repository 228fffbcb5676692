# N140: `run --resume` counted the kept time as boot time

## Who found it

A model tester, working on the watch part.

## How it showed

A boot of 3 s was shown as 26 s.

## Cause

A resumed disk went on with the first guest's timer.

## Fix

The timer starts at [`resumed`](N139-retry-shown-cut-short.md), and a `boot.json` with another is ignored.

## Test

`TestAResumedDiskBootsAnew`.

## Cost

None.
