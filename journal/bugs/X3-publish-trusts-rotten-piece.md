# X3: a publish confirmed a release that rested on rot

## Who found it

It was a limit of promise 6, chosen for speed in [next-release](../next-release.md).

## How it showed

A piece of rc1 rotted on both origins, as it does at once in stores that are hard links of each other. The publish of rc2 had the
good bytes, exited 0 and sent nothing, and guests got I/O errors.

## Cause

There were four ways to call a piece sound: a receipt up to a week old, the table in memory, a read through the page cache, and the
scrub's read from the device. Only the last is true.

## Fix

One *inspection* (`store/inspect.go`) is all that shows a copy to be sound. It reads with `O_DIRECT`, neighbouring copies together,
and checks that the pack's table on the device still lists the copy. `publish` uses it for the pieces that it finds by content and
for those that it offers by name; so do `verify`, the scrub, `images --check` and `gc`'s choice between two copies. Receipts only
schedule the scrub and remember damage.

A `commit` offers only what changed, so each origin reads the whole image before the name is bound, and repairs the parent from the
others.

## Test

`TestAReleaseRestsOnNoEarlierCheck` and `TestACommitRestsOnNoUnreadPiece`. The first replaces
`TestTheNextReleaseDoesNotReadTheLast`, which asserted the bug.

## Cost

Each origin reads from its device all that a release shares with earlier ones, and the whole parent of a commit. So neither is
quicker than the slowest origin's disk: 15 GB stored takes 15 s at 1 GB/s, and 100 s on a spinning disk. Receipts of version 1 are
ignored, so an upgraded origin scrubs its store once. Guests [no longer wait](../bootable-then-safe.md) for that reading.

352526e against 51d26d6, in turns, with `taskset -c 0-7 bench/publish.sh 8GB`, in seconds:

| Stores | First release | Next release |
|---|---|---|
| Two origins on one disk | 16.0, 14.5, 14.1 became 15.4, 14.7, 18.0 | 1.55, 1.70, 1.61 became 5.30, 4.92, 6.55 |
| One store on that disk | 9.0, 9.9, 9.5 became 9.5, 9.1, 13.4 | 1.20, 1.39, 1.32 became 2.17, 2.28, 2.41 |
| Two origins in memory | 13.5, 15.5, 13.9 became 14.2, 14.9, 18.7 | 1.47, 1.58, 1.45 became 2.04, 1.72, 2.23 |

## Tried or weighed, and dropped

Shorter-lived receipts only narrow the window. Reading on one origin leaves the other counted for a copy that it may not have.
