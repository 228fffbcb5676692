# N1122: a failed resume whose undoing could not be saved came back

## Who found it

A model tester, working on the hosts part. It was a gap in [N822](N822-failed-resume-unkeeps-disk.md)'s fix.

## How it showed

The host's folders took no change for a moment, just after a resume's save. The command exited 75, the disk came back as attached, and a
plain `detach` deleted it.

## Cause

The kept record was only in memory. Serving the refused disk again loaded the resumed one.

## Fix

A record that could not be saved outranks its file, and is saved again every second and before each command.

## Test

`TestAResumeThatCannotBeUndoneAtOnceLeavesTheDiskKept`.

## Cost

None. If the node dies before that save, [N890](N890-node-dies-during-resume.md)'s rule applies.
