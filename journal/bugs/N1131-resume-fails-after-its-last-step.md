# N1131: a resume that fails after the node's answer leaves the disk to the clean-up (narrowed, open)

## Who found it

A model tester, who was given the fix of [N1120](N1120-given-up-resume-unkeeps-disk.md) to break.

## How it shows

`attach --resume` of a kept disk cannot print its result, or gets TERM just as the node answers, which 3 of 98 aimed tries hit. It fails, and
the clean-up's plain `detach` deletes the disk.

## Cause

The node has resumed the disk while its caller was there, and never hears what became of the answer.

## Fix

The node's answer says whether the disk was kept. A command that then cannot print, or has had a signal, keeps the disk again. After a signal it waits
a second for an answer that may be on its way; a node that takes longer finds the caller gone.

## What stays open

A KILL between the answer and the exit, which leaves the node just what a success does. So does a node that stalls for that second between its check and its answer.

## Test

`fixed/n1131-ended-resume-keeps-disk.sh` fails without the fix. `n1131-killed-resume-unkeeps-disk.sh` shows what is open.

## Cost

An interrupted `attach --resume` takes up to two seconds to end. A disk that is kept again starts its time to live anew.

## Weighed, and dropped

A plain `detach` could keep every resumed disk that nobody has used. That closes the gap, but after every resume that succeeded it breaks the manual's table,
and leaves a disk that fails the next job of that name.
