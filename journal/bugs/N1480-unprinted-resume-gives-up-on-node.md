# N1480: a resume that could not print gave up on a stalled node

## Who found it

A model tester, who was given the fix of [N1420](N1420-interrupted-resume-is-finished.md) to break. No release has this form of [N1131](N1131-resume-fails-after-its-last-step.md).

## How it showed

`attach --resume` found its output closed, and the node stalled for 7 s. The disk stayed resumed, and the clean-up deleted it.

## Cause

N1420's fix had bounded the call that keeps the disk again by 5 s, with or without a signal.

## Fix

Only a signal shortens that call, to a second, as it does `run`'s last word.

## Test

`fixed/n1480-unprinted-resume-gives-up-on-node.sh` fails without the fix.

## Cost

None.
