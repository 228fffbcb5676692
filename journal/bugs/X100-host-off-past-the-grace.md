# X100: a host that is off for over 7 days loses a removed image (open for exact clones)

## Who found it

It was already known. A model tester wrote its script.

## How it showed

- A new host kept a disk while one origin of a pair was down. The other restarted, and after the grace `gc` freed the image.
- An exact clone of a host ran at its address while it was off, and discarded its copy of the disk. The same followed.

## Cause

An origin kept a host only in memory until the log took it. A clone speaks with its original's secret.

## Fix

For the first case, an origin writes a host that the log does not show as present to `callers.json` before it answers, and proposes it after
a restart. Hosts that call together share one write. If the disk fails or takes over 1 s, the host is answered all the same, since boots
must go on. Only the grace then covers a crash before the write.

## Cost

A host's first call after an absence waits for one synced write. That is its check-in, so attaches do not wait.

## Why it stays open

Take two histories. In one, a host restarts and discards its disk. In the other, it stays off, and a copy with the same disk, machine ID,
cards and address does the same. Every message and every byte at the origins is the same. `gc` must free the image in the first, or a
restarted host would hold its images for ever. So it does in the second, and the grace can only delay that.

## Test

`TestAHostThatOnlyOneOriginHeardOutlastsItsPowerCut`, the scene `absent host`, and
`test/system/gc/spares-image-of-host-off-past-grace.sh`. `test/system/gc/spares-image-of-cloned-absent-host.sh` is expected to fail.
