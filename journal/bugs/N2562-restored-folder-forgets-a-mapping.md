# N2562: a restored folder forgets a mapping

## Who found it

A model tester, which tried the reverse of [N2560](N2560-restored-lease-holds-up-writes.md).

## How it showed

A `--file` was mapped, and its server was paused. The disk's folder was replaced by a copy that had every write, but was from before the
mapping. A write through the socket then returned while the mapping kept its old bytes.

## Cause

The lease was only a file in that folder, so the node had none to recall.

## Fix

The watermark repeats the leases, as it does the clients, and the node takes over those too. If `/dev/shm` is lost as well, the copy's fence keeps the old server out.

## Test

`test/known/fixed/n2562-*.sh`, which fails without the fix.

## Cost

One write to shared memory for each lease and each release.

## Tried or weighed, and dropped

Keeping leases only in `/dev/shm` would lose them at each restart of a container that has its own.
