# N2167: a kill of `serve-files` fails a write

## Who found it

A model tester, working on clients and connectors.

## How it showed

A guest's write or `fsync` got EIO in two runs with 86 kills of the server. The node never saw that request, so the disk had no
trouble.

## Cause

The server read each request into a buffer from a pool, whose pages might not be in memory yet. The kernel faults no page in for a
process that has been killed. It then fails the request, so no successor gets it. This was inferred, and the fix bears it out.

## Fix

The server reads all of a file's requests into one buffer, which is locked in memory. If the user's limit forbids that, its pages
are only touched.

## Test

`test/known/fixed/n2167-*.sh`, which fails without the fix.

## Cost

Each file locks 1 MiB. A write that does not take the pipeline is copied once more, which was not measured. A kill can still fail
a request if the kernel is moving or has swapped out a page of that request or of its reply.
