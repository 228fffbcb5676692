# X137: a host refuses a tag after a restore

## Who found it

[A model tester](../testing/fleet-keys-and-labels.md), in earlier testing.

## How it showed

A restore lost an image's removal. A host that had heard of it exited 75 for the tag, for ever.

## Cause

Hosts kept removals through an accepted loss.

## Fix

A host drops a removal from before an accepted loss once the farm confirms that name as live. Dropping them all at the pardon would have let an unconfirmed answer bring back any name.

## Cost

`host.json` has one more list.

## Test

`TestOnlyAnAcceptedLossUndoesARemovalOnAHost` and `fixed/x137-host-refuses-restored-tag.sh`.
