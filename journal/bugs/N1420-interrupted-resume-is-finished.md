# N1420: the node finished a resume that had been interrupted, and the clean-up deleted the disk

## Who found it

A model tester, who was given the first fix of [N1131](N1131-resume-fails-after-its-last-step.md) to break. No release has it.

## How it showed

A job's script had `trap 'swarmboot detach VM' EXIT`, and its process group got TERM while `attach --resume` waited for the kept disk's last reader.
The resume exited 75, and the disk was deleted.

## Cause

The command stayed connected for a second after the signal, so the node went on. Bash runs that trap at once, so the `detach` was next in line, before
the command could keep the disk again.

## Fix

That second is gone. The command hangs up at the signal, and the node leaves the disk kept.

## Test

`fixed/n1420-interrupted-resume-is-finished.sh` fails without the fix.

## Cost

A signal in the moment in which the answer is on its way is part of N1131 again.
