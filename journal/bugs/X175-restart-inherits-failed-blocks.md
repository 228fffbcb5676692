# X175: a restarted node inherits blocks that the device refused

## Who found it

Earlier model testers left the lead, and another model tried it.

## How it showed

On XFS, a write of 1 MiB of a segment failed, and its last block was then written again. A node that started afterwards kept all the pieces, and a remount
lost some. `dd` made those two writes in place of an earlier run of the node.

## Cause

One dirty block keeps a whole large folio in memory, so N1400's fix did not drop the failed blocks beside it.

## Fix

`Evict` writes out the dirty blocks and waits for them before it drops the pages. If that fails, the segment is deleted.

## Test

`test/known/fixed/x175-*.sh`, which failed without the fix.

## Cost

After a kill, a segment can be read only once its dirty blocks are written.

## Tried or weighed, and dropped

A sync of each segment before its table is read would also flush the device for the clean ones.
