# N248: systemd took the store from its publishers' group at each start

## Who found it

A model tester, working on the operator part.

## How it showed

A group that had been given write access lost it when the origin restarted.

## Cause

The unit had `StateDirectoryMode=0700`, which systemd applies at every start, as it does the owner and the group.

## Fix

The mode is 0770, and the manual says to add a publisher to the group `swarmboot`, which has no other member or use.

## Test

`TestTheUnitLeavesTheStoreToItsGroup`.

## Cost

Whoever has added users to the group `swarmboot` has given them the store.

## Tried or weighed, and dropped

Making the folder in `ExecStartPre` would allow any group, but would lose systemd's adoption of a new disk or of a restored backup.
