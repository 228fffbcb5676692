# X25: stalled clients hold up others' large requests (open)

## Who found it

The project's own documents admitted it.

## How it showed

Under `--memory 128M`, two disks whose clients take no replies to reads of 4 MiB hold up a third disk's read of that size for as long as they stall.

## Cause

A request over its connection's part waits for a pool of the host's, which unread replies hold. One over 4 MiB that is not served in parts waits for the shared pool, which one client can fill.

## Fix

Narrowed by [N72](N72-connections-shrink-neighbours-share.md): up to 4 MiB, it takes several stalled disks, and no longer one disk's connections. A request within its connection's part never waits for another disk. Serving all others in parts would end the wait, but would make a crowded host fetch each read in many steps; that was not built.

Writes that fail after a failed sync are a separate matter, and were not changed here.

## Test

`x25-stalled-clients-hold-up-large-reads.sh` shows what is left.

## Cost

None.
