# N1102: other traffic on another VLAN of an origin's card crowds it out

## Who found it

A model tester, working on the swarm. It is the rest of [N601](N601-backup-crowds-out-origin.md), so 352526e does not have it.

## How it showed

The origins reached their hosts by a macvlan, which stood for a VLAN, and a backup used the card itself. They kept 18 MB/s, and 39 of 541 reads were late.

## Cause

The origin looked for other traffic in the count of the virtual interface alone.

## Fix

It reads the count of the card below. The tester's script then had no late read in two runs, at 32 MB/s.

## Test

`TestAVirtualInterfaceIsCountedAtItsCard`.

## Cost

Two busy VLANs of one card each take the other for a rival, so TCP shares the card out, and each guest needs 8 MB/s, as in 352526e.

## What is left

A card in another network namespace, as below a container's interface, cannot be read, and a bridge does not name one card. Neither was staged.
They belong to [N1100](N1100-slow-queue-holds-origin-back.md), the queues that an origin cannot see.
