# N951: a node in a container took a returning guest for a reader

## Who found it

A model tester, who was given the fixes of hosts to break. 352526e has it for a node that stays in a container, and N841's fix brought it to
one that enters.

## How it showed

After a restart, a guest's writes got EPERM and no later guest could write. An inspector had been reading the disk.

## Cause

A connection that the node cannot name took the place of the first client that was cut off, whatever its role.

## Fix

It takes only the place of one that may write. All such connections share that place until one writes, which bars the others. So it does not
matter whether the inspector or the guest is back first.

## Test

`TestANodeThatEntersAContainerKeepsItsWriter` and `TestAVisitorThatComesBackFirstLeavesAnUnnamedGuestItsWrites`.

## Cost

Until the guest writes again, another process is offered a disk that it can write, as one already was if it came first.
