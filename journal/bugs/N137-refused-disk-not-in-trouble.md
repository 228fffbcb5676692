# N137: a refused disk was not among the trouble

## Who found it

A model tester, working on the watch part.

## How it showed

A guest had lost its disk, and `farm` said nothing.

## Cause

Neither the list nor the VM's trouble looked at `refused`.

## Fix

Both do, for as long as the disk exists and is not kept.

## Test

`TestARefusedDiskIsInTrouble`, `TestARefusedDiskARetryAndADisputeInABrowser`.

## Cost

None.
