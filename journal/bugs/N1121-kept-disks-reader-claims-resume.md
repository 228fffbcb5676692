# N1121: a kept disk's last reader passed for a user of the resumed disk

## Who found it

A model tester, working on the hosts part. It was a gap in [N890](N890-node-dies-during-resume.md)'s fix.

## How it showed

A reader of a kept disk left while `attach --resume` waited for it, or just before. The node was killed after saving the record, and the
clean-up's plain `detach` deleted the disk.

## Cause

The resume was dated before that wait, and the kept disk's clients' folder was still there.

## Fix

A resume first turns new clients away, waits out the lag of files' times, and only then takes its date. If it cannot be saved, it lets them in again.

## Test

`TestANodeThatDiesDuringAResumeLeavesTheDiskSafeFromACleanUp`, which no longer waits after its reader, and
`TestAResumeThatIsNotSavedLeavesTheKeptDiskOpenToReaders`.

## Cost

20 ms in each resume of a kept disk.
