# N666: a restart deleted disks under their running guests

## Who found it

A model tester, who was given the fixes of disks to break.

## How it showed

Guests connected while the host had no inodes, which then came back. They wrote and flushed for longer than their `--ttl`. The node was
restarted, and at once deleted their disks as unused. 352526e does the same.

## Cause

A client's marker that could not be made was only logged, and nothing tried again.

## Fix

- `attach` makes a spare file, which becomes the first client's marker by a rename. That takes no inode.
- A marker that cannot be made is tried again every second, and when the node stops.
- A process cannot write until its marker is there. It gets the host's error, as it would from the overlay's receipt.

Still open: a guest that has only read is forgotten if the disk's folder takes no change at all, from the time that it connects until the
node ends. Nothing can be noted there then. `test/known/n666-*.sh` shows it.

## Test

`test/known/fixed/n666-*.sh`, `TestADiskInUseHasAMarkerOnAHostWithNoInodes` and `TestAMarkerThatCouldNotBeMadeIsMadeLater`.

## Cost

Two inodes are taken at `attach` in place of the first connection, which makes two renames. An earlier release ignores both names.

## Tried or weighed, and dropped

Refusing a guest that cannot be noted would keep it from reading on a sick host. Noting it in the disk's record would draw on the node's half of
the reserve, which is [N660](N660-connecting-guests-spend-nodes-reserve.md).
