# X34: `gc` waits for a host that will not return (open)

## Who found it

It was already known.

## How it showed

A host dies, or comes back with another address or MAC address. `gc` spares every image of its time until `forget`. A farm also refuses
new names after 250,000.

## Cause

The origins cannot tell a dead host from one that is switched off, nor a readdressed one from a copy whose original is off.

## Why it stays open

Freeing in one of these histories frees in the other, where it takes the image from under a kept disk. Waiting costs only room, and
`gc` names the host.

A removed name must be refused for good, so it must be remembered, and some bound is needed. A rebuild is the way on, and is now [safe
against the old farm's backups and hosts](N39-old-farms-backup-removes-images.md).

## Test

The script `x34-readdressed-host-holds-images.sh` shows it. It gives `--grace 0`, since the grace after any restart had made its control fail too.

## Tried

- A time limit frees the images of a host that is away for longer.
- Keeping the ID at a new address while the kernel's boot ID is the same was built. It passed the script, and also
  `TestACopyOfAWholeDiskDoesNotSpeakForTheOriginal`. But a clone of a running VM has that boot ID too. `CONTROL=1` of X100's script, whose clone
  has another address, then lost the original's kept disk. Room is not worth that, so it was dropped.

## What has narrowed it

The host or the operator can now supply the fact that origins lack: see [departing-hosts](../departing-hosts.md). A host that runs `drain --leave`, or
was started with `--ephemeral`, holds nothing back. The bug remains for a host that dies with neither.

Since [addresses](../addresses.md), a change while the node runs no longer makes a new host. Keeping the ID for a new lease at a start was built
too, and lost a kept disk to a clone in the same way (N3300).
