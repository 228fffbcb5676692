# N1130: a node in a container forgets a reader that left no sign at all

## Who found it

A model tester, who was given the last part of [N666](N666-lost-marker-expires-live-disk.md)'s fix to break. 352526e has it too.

## How it shows

A guest connects while the whole data folder takes no change, and only reads. The node dies, and comes back with a new `/dev/shm`. A plain
`detach`, or `--ttl`, then deletes the disk under the guest. It shows with every file immutable, and on a btrfs that was shut down and mounted
again. A shutdown of ext4 or XFS is noticed. By reading, a kernel that gives a tmpfs no ID hides the new `/dev/shm`, and so all of N666's last part.

## Cause

The node has no place that takes a change and outlasts it, and the folder's mounting is the same or unknown. The next run finds just what a kill
on a sound host leaves.

## Fix

The node now needs evidence that it knows every client, and a killed one that comes back with a new `/dev/shm` has none. Its disks are then
[in doubt](../unsure-clients.md): a plain `detach` exits 75, and `--ttl` starts 7 days later.

## Test

`test/known/fixed/n1130-*.sh`, and `TestOnlyEvidenceSparesARestartDoubt`.

## Weighed while it was open

N666's fix covers every case that leaves a sign. For the rest, the first of these was taken in the end, with a delay in place of the stop.

- Presuming a reader after every kill in such a container would stop `--ttl`, and make each plain `detach` exit 75, on sound hosts.
- Refusing a reader that cannot be noted would keep a kept disk from being copied off a failed host.
