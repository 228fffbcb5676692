# N2464: a file's next server gives a live guest an older copy

## Who found it

A model tester, while it fixed [N2461](N2461-idle-file-is-fenced-for-ever.md).

## How it showed

The node lost `/dev/shm`, and its folder went back to a copy from before a guest had opened the `--file`. The guest hung, as it should.
Once the file's server was killed, the guest read the bytes from before its flushed write.

## Cause

The copy's fence goes by the age of the process that connects, and the next server is new.

## Fix

Each handle records when its open returned. A server that inherits handles has the node judge the earliest of those times, before it passes on any request.
If that is too old, it removes the file, and the guest gets errors.

## Test

`test/known/fixed/n2464-*.sh`, which fails without the fix.

## Cost

One write to memory for each open, and one call when a server takes over an open file.

## Tried or weighed, and dropped

The opener's own start would refuse an old shell that opens the file later. A mark that the refused server leaves for the next would miss a kill that comes first.
