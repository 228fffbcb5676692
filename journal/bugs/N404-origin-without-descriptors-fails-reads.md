# N404: an origin that was out of descriptors made guests' reads fail

## Who found it

A model tester, working on the core.

## How it showed

More hosts connected than the origin had descriptors for. A host that had been linked before got EIO for every uncached read, after
`--read-patience`. 352526e does the same.

## Cause

The origin closes a pack 10 s after opening it, and a waiting connection took the descriptor. It then refused each piece, which a host
takes to mean that the origin has no copy.

## Fix

A daemon turns away a connection that would get one of its last descriptors. The kernel gives out the lowest free number, so that needs
no count. And an origin that still finds none waits for one, and does not refuse.

## Test

`TestMembersLeaveDescriptorsForFiles` and `TestAnOriginWithoutDescriptorsRefusesNoPiece`. Each fails without its half.

## Cost

A daemon takes up to 512 connections fewer, of 65,536 under the packaged units.
