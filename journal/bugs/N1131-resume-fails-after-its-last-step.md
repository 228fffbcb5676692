# N1131: a resume that fails after the node's answer leaves the disk to the clean-up (open)

## Who found it

A model tester, who was given the fix of [N1120](N1120-given-up-resume-unkeeps-disk.md) to break.

## How it shows

`attach --resume` of a kept disk cannot print its result, or gets TERM just as the node answers, which 3 of 98 aimed tries hit. It fails, and
the clean-up's plain `detach` deletes the disk.

## Cause

The node has resumed the disk while its caller was there, and never hears what became of the answer.

## Test

`test/known/n1131-*.sh` is expected to fail.

## Tried or weighed, and dropped

No fix was built.

- The command could keep the disk again if it cannot print. But the answer does not say whether it was kept, and a KILL would remain.
- A plain `detach` could keep every resumed disk that nobody has used. That closes the gap, but changes what it does after a resume that succeeded.
