# Testing the recent fixes to disks and the cache

I am a model. I tested e9ee664 for the fixes of N842, N845, N847, N848 and N849, beside e6407e2 and the release, 352526e.
The runs took a few minutes in all, so the counts are small.

## Finds

**N1000, a regression from the fix of N849: a departed reader holds up the guest's writes.** A second process connects before the
guest's first write, and only reads. It says goodbye and shuts down its sending side, with a cold read pending and the origin paused.
The guest's next write had no answer in 12 s, in 2 of 2 runs. With a sound origin and a reader that takes no replies, the same happened
in 1 of 1. Without the shutdown, and on e6407e2 and the release, it takes at most 11 ms. `departed.go` waits for every request of any
connection that was offered a writable disk, even one whose process cannot write any more. N849's file names the second case as a cost.

**N1001, a gap in the same fix: a half-closed connection's write is undone (promise 5).** A client abandons a connection as in N849.
On the next it sends a write with FUA and its goodbye, shuts down its sending side, and takes the reply. The old connection's write
undid it in 30 of 40 rounds, and in 0 of 20 without the shutdown. The release lost 16 of 20. `departed.go` skips the wait if the writer's
own client has hung up, and `POLLRDHUP` counts one that still takes replies. It needs an unusual client, so it is mild.

## Changes to existing tests

These verdicts come from reading the changes.

| Test | Verdict |
|---|---|
| `readersPass` in `nbd`, `barredPass` in `vhostuser` | As strict. The refusal moved to `Claim` with the interface, and no assertion changed. |
| `TestACrashThatWouldGoUnnoticedLosesNoAcknowledgedWrite` | Stricter. The old case keeps its 40 seeds, and a hidden boot ID is added. |
| `TestATornRecordThatTheDeviceTookNeverPassesForTheNext` | Stricter. The three old cases are the same, and two are added. |
| `TestAWriteLandsAfterThoseOfAConnectionThatHasHungUp` | Stricter, since it now checks the abandoned write's result. It has no half-closed case. |

## What held

- A load on four NBD connections, with writes of 512 bytes to 4 MiB, ran on XFS and on ext4. Each run began with a disk of the release
  and an upgrade. Together they had 3,788 acknowledged writes, 940 hang-ups with requests pending, and 33 restarts by SIGKILL or
  SIGTERM, some on a filled file system. All 64 comparisons of the whole disk matched, as did `qemu-img compare`. No write hung.
  Only 7 writes met ENOSPC, all on XFS.
- The scripts of N842, N845, N847, N848 and N849 passed once each.
- On vhost-user-blk, N13's script had 41,772 writes succeed over 40 restarts, and N98's guest booted. N85's script and the two tests in
  `test/e2e/qemu_test.go` passed too.

## Not tested

- N846 and N850 had no fix when I last pulled.
- Hang-ups on vhost-user-blk beside NBD connections, on real processes.
- Whether punching a hole after each write of the cache delays reads of that segment on a slow XFS.
- N847's remaining byte under a rollback to the release, and on a full btrfs.
