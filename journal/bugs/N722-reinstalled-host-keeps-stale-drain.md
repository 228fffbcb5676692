# N722: an origin missed the drains of a host that had been installed anew

## Who found it

A model tester, who was given the fixes to the commands on a host to break. 352526e has it too.

## How it showed

As [N646](N646-undrained-dead-host-not-missing.md), in both directions, for a host whose address had an older ID.

## Cause

N646 wanted every ID at the address to be drained, and the old one never changes.

## Fix

An origin follows the changes of each ID. One that it has not seen before counts as a change, if the host is down.

## Test

`TestAnOriginFollowsTheDrainsOfAHostThatWasInstalledAnew` and `TestAHostThatIsDownFollowsTheChangesOfItsStatement`. Only the first
fails if the origin merges the IDs before the watcher sees them, as it used to.

## Cost

`racks.json` lists each host's IDs. An origin that has never listed the host cannot tell which ID is the latest, and calls it drained
only if all are.
