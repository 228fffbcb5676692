# N626: a cancelled tag that arrives late undoes a later one

## Who found it

A model that tested the origins' fixes, at 9d9d585. 352526e has it too.

## How it showed

Packets were dropped for 1 s just as `tag bad latest` sent its order, and the command was cancelled. `tag good latest` exited 0. Then
the kernel resent the first order, and `attach latest` gave the bad image with no warning, in 7 runs of 7.

## Cause

Nothing dated an order, so an origin obeyed it whenever it came.

## Fix

An order names the moves that it replaces. If others stand, the origin does nothing and returns them, and the command, if it still
lives, asks again. `untag` goes the same way. A name is bound once, a publish's move already gives way to any later one, and
removals [are dated too](N810-late-rm-removes-tagged-image.md).

## Test

`TestACancelledTagThatArrivesLateUndoesNoLaterOne` holds back each of the command's writes in turn.

## Cost

One more round trip and meeting of the origins for each `tag` or `untag` of an existing tag. A command or an origin of the third
release still has the bug.

## Tried or weighed, and dropped

Closing the command's sockets with a reset, and checking the caller before the commit, would cure the kernel's resending. It would not
cure a delay in the network or a paused origin.
