# N832: a slow attach used up its disk's time to live

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

`attach --ttl 6s` waited 7 s for a paused origin, and exited 0. The disk went within a second.

## Cause

The time ran from when the step was decided.

## Fix

A new record is dated once the origins have answered. The node also starts the time again when it has carried out any attach, keep or end of
a job.

## Test

`TestASlowCommandDoesNotUseUpADisksTime`.

## Cost

None. That renewal was at first lost at a restart, which is [N1181](N1181-restart-shortens-ttl.md).
