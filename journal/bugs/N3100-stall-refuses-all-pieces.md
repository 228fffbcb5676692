# N3100: one slow read made a host refuse all that it had advertised

## Who found it

`TestATenthCrashAndReturnWithACacheThatIs/stale`, once in 90 runs on two crowded cores.

## How it showed

A restarted host refused 423 pieces that it had advertised. With the test's folder on a device that was stopped for 0.4 s of every 0.45,
three runs of five failed in that way, with 518, 185 and 48 pieces. The first failure left no count of slow reads, so that it had this cause is an inference.

## Cause

After one read of over 200 ms, the cache missed every piece until that read returned. That is right for a guest, which has a deadline. But it
also refused peers' prefetch, all of it at once, and had a delegate fetch its own share again. A restart invites it, since the cache then
drops its pages from the kernel's memory.

## Fix

Peers' prefetch waits for a stalled disk, and is refused only once no read has returned for 2 s. A guest's read still leaves after 200 ms.

## Test

`TestAPeerIsRefusedOnlyIfItIsInAHurryOrTheDiskHangs`, in which the old code sent 0 of 200 pieces. On the stopping device, five runs of five now pass.

## Cost

For the first 2 s of a hang, a host holds its peers' prefetch up. Meanwhile it refuses a peer's urgent request for a piece that it has, where it used to fetch that again.

## Tried or weighed, and dropped

The history check [excuses such refusals](../testing/tests-that-fail-by-chance.md#a-slow-disk-is-no-false-advertisement), and this test could have done so too.
But each one is a piece that leaves an origin again.
