# How a file ends: a second reading

The tester was a model that had not written [the fixes of N2920 to N2926](gaps.md), nor that of N2900. It used Linux 7.3, on crowded cores.
It wrote the two fixes below, which nobody else has read.

## Finds

| ID | What happened | Outcome |
|---|---|---|
| N2960 | A file was closed, unmounted and attached again while its server was slow. That server took the new mount for its own, reported a forced unmount, and `commit` refused a sound disk | Fixed. The server also asks `/sys` whether its own file system lasts. Without `/sys` it still errs, towards the refusal |
| N2961 | A file is closed and unmounted before its server has reconnected to a restarted node. `commit` then says that the server never came back | Open. 0.6.0 published the disk, since its `commit` did not look at such trouble |
| N2962 | A bind mount of a file was forced from its writer after the first path had been unmounted, and `commit` published the disk | Fixed. The server looks for its mount at every path |
| N2927 | It needs no `--lazy`: a slow server also misses `umount --force`, a close and a plain `umount` (9 of 9, with the server paused) | Open. The README's advice to use only one flag was wrong, and has gone |

Each fix has a test that failed before it. For N2961, the server of an unmounted file could stay until it has signed off. That would also publish the disks of N2927
that a restart now happens to save, so it should come with the fix of that.

## What held

| Load | Result |
|---|---|
| 879 sound turns on two cores, half of them without root, with 4,312 pauses of the node or the server, of 5 ms to 2.5 s. They were 280 jobs with `--commit`, 83 of them over a restart, and `attach --file` followed by a commit, a plain or lazy unmount, a second `attach` or `detach --keep` | 857 were published with the write. The other 22 were N2961, out of 62 unmounts within moments of a restart |
| A server killed once or twice under an open file while the node was paused | All 45 were published |
| Writes that failed after a forced unmount with the node down, or after a forced or lazy unmount and a kill of the server | All 27 were refused |
| The tests of commits in `test/files` 8 times, the history check's four tests of jobs and files twice, and N2900's script 5 times | No failure |

Those turns had the fix of N2960. Another 621 had both fixes, and failed only by N2961, 12 times.

The set-up of `files/late-answer-gives-no-older-folder` failed once. It killed the server right after it had sent SIGSTOP to the holder, whose other threads can run on for a moment and start the next server.
Leaving the stop out gives the same logs. That script, its sibling and `kill_both` now wait for the stop. The race itself was not seen a second time.

In a first run, one node ended without a word, by SIGHUP. Its process group got none, and the program sends none of its own. The machine was shared, the sender was not found, and it did not recur.

## Ways to close N2927

Neither was built or tried.

- **Hold the file system.** A root server keeps a detached clone of its mount (`open_tree`), and lets go of it once the file has no other mount and no handle. No unmount can then
  overtake a release, so a connection that ends with a handle open has been forced. It needs no timing. But the server must watch the table of mounts, the file system outlives `umount` by a moment,
  and a server without root cannot make the clone.
- **Wait for the unmount, and then look.** `ustat` should wait for the lock that an unmount holds, after which `/sys` says whether the file system has survived. That needs no timer either, but arm64 lacks the call,
  and it misses a guest that has closed the file by then.

## The race detector on one thread

[N2980's fix](../bugs/N2980-race-detector-crashes-in-a-bubble.md) holds: its test passed 10 times of 10, and failed 10 times without it, on four threads. Seven planted races were each reported
10 times of 10 on one thread, as on four. An eighth, between two atomic operations, shows only if its goroutines interleave. It was reported twice on four threads and never on one, so the detector does find a little less.

## Not tried

The fixes of a save's times and `rewritten` were only read. No power was lost. Of `test/files`, only the three tests of forced and repeated mounts finished under Linux 6.1 and 6.12, and passed.
