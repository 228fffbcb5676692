# X143: QEMU ignores TERM, or hangs with one emulated processor

## Who found it

It was already known.

## How it showed

QEMU 10 was still running 8 s after TERM, while its guest's read waited for a node that was down. With the node up it ended.

The hang of an emulated guest with one processor on vhost-user-blk did not show again. QEMU 7.2 made 7.5 million reads one at a time in 90 s, and read for 20 s each with
two and four readers. Its [supposed cause](../vhost-user.md) is in QEMU and is a race, so the manual's advice stays.

## Why it is open

The signal is QEMU's to act on, and the node is not running. A short `reconnect-delay` would end the wait, but would fail guests' reads in any longer outage. No fix was built.

## Test

`test/known/x143-*.sh` is expected to fail.
