# X31: some reads have no deadline (open)

## Who found it

It was already known.

## How it shows

In `test/known/x31-*.sh` a guest has 10 MB/s and keeps 128 reads of 256 KiB in flight. Of 303 reads 246 took over 2 s, and the worst
4.94 s. With 16 in flight the worst took 0.59 s.

A restart of 1.2 s of the guest's own node pauses QEMU for 3 s unless systemd holds the sockets ([node.md](../node.md)). That was not measured again.

## Cause

Those 128 reads are 33 MB, which take 3.4 s on that link in any order. The pause is QEMU's, which tries again after 1, 3 and 7 s.

## What was weighed

Nothing was built. Taking fewer requests from the guest moves the wait into its own queue, and failing the excess turns late reads into errors.
Something must outlive the node to hold its sockets, and systemd does that.

## State

Open. The promise has excluded both cases since before 352526e, and no order of 33 MB on that link can keep 2 s.
