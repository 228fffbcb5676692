# N1131: a resume that fails after the node's answer leaves the disk to the clean-up

## Who found it

A model tester, who was given the fix of [N1120](N1120-given-up-resume-unkeeps-disk.md) to break.

## How it shows

`attach --resume` of a kept disk cannot print its result, or gets TERM just as the node answers, which 3 of 98 aimed tries hit. It fails, and
the clean-up's plain `detach` deletes the disk.

## Cause

The node has resumed the disk while its caller was there, and never hears what became of the answer.

## Fix

The node's answer says whether the disk was kept. A command that then cannot print, or has had a signal, keeps the disk again,
[with its old time to live](N1421-undone-resume-keeps-new-ttl.md).

## What that left open

A KILL between the answer and the exit, which leaves the node just what a success does. HUP acts as KILL there ([N1422](N1422-hung-up-resume-unkeeps-disk.md)). So does any signal between the node's last look at its caller and
the command's reading of the answer. And a clean-up that does not wait for the command's exit can come before the disk is kept again.

## The second fix

A resumed disk that no process has connected to [goes back to kept](../unsure-clients.md#a-resume-that-nobody-follows), whatever became of the command.

## Test

`fixed/n1131-killed-resume-unkeeps-disk.sh`, and `TestAResumedDiskThatNoProcessHasUsedIsKeptAgain`.

## Cost

If the node stalls just then, such a command waits for it, and for a second after a signal. A disk that is kept again starts its time to live anew.

## Tried or weighed, and dropped

Waiting a second after a signal, for an answer that may be on its way, deleted disks in a likelier case: [N1420](N1420-interrupted-resume-is-finished.md).

A plain `detach` could keep every resumed disk that nobody has used. That closes the gap, but after every resume that succeeded it breaks the manual's table,
and leaves a disk that fails the next job of that name. It was taken in the end, since that costs a `--discard` and the gap cost a disk.
