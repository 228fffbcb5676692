# N1120: a resume whose caller had given up left the disk to the clean-up

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

`attach --resume` of a kept disk failed, because the node was paused, its disk hung, or a time limit ended the command. The node then
finished the resume, and the clean-up's plain `detach` deleted the disk.

## Cause

[N822](N822-failed-resume-unkeeps-disk.md) covers a resume that fails in the node, and [N890](N890-node-dies-during-resume.md) a node that dies.
Nothing asked whether the caller was still there.

## Fix

After its last step that can hang, a resume asks the caller's socket, and keeps the disk again if that is closed.

## Test

`TestAResumeWhoseCallerHasGoneLeavesTheDiskKept`. The finder's script passes with a paused node, and with a frozen disk and a TERM.

## Cost

One `poll`. A caller that goes between that and reading the answer has still resumed the disk, as has one that cannot print it. That is
[N1131](N1131-resume-fails-after-its-last-step.md).
