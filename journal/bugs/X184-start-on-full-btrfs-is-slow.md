# X184: a node's start on a full Btrfs takes seconds

## Who found it

Earlier model testers left the lead, and another model tried it.

## How it showed

A start took 7 s on a full Btrfs of 256 MiB.

## Cause

Each start tried to set all 2,048 attributes of the reserve, and a full Btrfs is slow to refuse each.

## Fix

The node sets only those that are absent, and stops at a part's first refusal.

The lead's other half, a connection that waits on a frozen file system, was only read. A new client waits for its marker to be written, which
`internal/node/clients/doc.go` requires.

## Test

`test/known/fixed/x184-*.sh` counts the tries: 2,048 without the fix, and none with it. The start was not timed again.

## Cost

None.
