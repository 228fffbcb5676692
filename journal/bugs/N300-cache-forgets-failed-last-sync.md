# N300: the cache forgot that its last sync had failed

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

The device refused writes while the node was stopping. The restarted node advertised 86 pieces that were only in the kernel's
clean pages. Guests' bytes stayed right.

## Cause

The last sync came after the writer had ended, and only the writer discards a segment whose sync failed. The next run had no error
left to see.

## Fix

Broken segments are discarded after the last sync too.

## Test

`TestASegmentWhoseLastSyncFailsIsNotInherited`. It fails without the fix.

## Cost

Nothing.

## What was tried or weighed

A kill between a failed sync and the discard would still leave the segment. Nobody has shown that. Reading recovered pieces with
`O_DIRECT` would close it, but would empty the page cache of a restarted node.
