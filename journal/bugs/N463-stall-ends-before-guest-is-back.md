# N463: a stall ended before the guest had reconnected

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

A node was away for 3.3 s, QEMU came back after 7 s, and the worst wait was 3.7 s.

## Cause

The stall ended when the node served the disk again.

## Fix

It lasts until the first client connects, if that is within twice the absence plus 2 s, which covers QEMU's next try. A guest that
comes later was idle.

## Test

`TestAStallLastsUntilTheGuestIsBackUnlessThatWasIdle`.

## Cost

An idle guest that happens to come in that time is charged too.
