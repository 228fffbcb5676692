# A host is sent only what its roster lacks

## The problem

After a restart, each origin sent every host the whole roster, and then every other host's return as a change. With 5,000 hosts that was 1.2 GB from each
origin. Lookups queued behind it, and attaches failed. The goal was a restart of both origins in 3 s, with no failed attach and half of the memory.

All figures are from `bench/fleet`: two real origins, one real node that attaches by tag four times a second, and stand-ins that run the real check-in, ledger and
lookup. All share 8 cores of a busy virtual machine. A restart is timed from the signal to stop until the last host has checked in twice and heard the last of the roster. The stand-ins
skip the members, and borrow their checksums from one that keeps them. So the rig says nothing of what a large roster costs a host.

## The floor

A restart needs 10,000 TLS handshakes. Profiles give them 2.1 processor seconds on each origin, and 2.8 on the stand-ins. That is 0.9 s of 8 cores, and with the
system calls (0.7 on each origin and 2.8) it is 1.4 s. Before any of that, the origins took 0.8 and 1.0 s to stop, and 0.34 s to start.

## What was tried

| Step | Restart, each run (s) | With all hosts attaching (s) | An origin sent (MB) | Its peak (MB) | Failed attaches |
|---|---|---|---|---|---|
| 0.4.0 | 12.7, 8.6, 8.7 | 16.2, 14.0 | 1,180 | 2,542, 2,573 | The node's each time, and all 5,000 in the storm |
| 399a21d, with the log | 10.0 | 11.8 | 1,180 | 2,144 | 113 in the storm |
| 1. Checksums, gathering and small frames (5d729f2) | 4.6, 6.6 | 13.0 | 10, 452, 1,012 | 1,182 | 125 in the storm |
| 2. Gathering by count, and a faster JSON decoder (c6f0199) | 4.9, 4.7 | 6.6 | 10 | 919 | 0 |
| The same, with the profiler off and less garbage collection in the stand-ins | 4.1, 3.3 | | 10 | 899 | 0 |
| 3. Hosts retry less eagerly (9ac90e1) | 3.5, 3.7, 4.2 | 4.5 | 7 to 11 | 968 | 0 |
| 4. Memos read in the background, and a receipt signed once | 3.9, 3.8, 3.8 | 5.5 | 8 to 12 | 905 | 0 |
| 5. Sockets closed on every core (13e97b0) | 4.2, 3.0, 3.9 | 4.8 | 8 to 12 | 1,069 | 0 |
| The same again | 4.9, 3.3, 3.8 | 5.5 | 7 to 11 | 1,098 | 0 |
| **As it stands** (f4bd32f) | **3.9, 3.6, 4.2** | 4.3 | 7 to 11 | 1,088 | 0 |
| That with `GOGC=off GOMEMLIMIT=800MiB` on the origins | 4.4, 4.1, 3.8 | 5.1 | 7 to 11 | 857 | 0 |

The parts of steps 1 and 2 were not timed by themselves. Both ran with the origins' profiler on.

**Checksums.** The roster is hashed into 512 buckets. A host checks in with 2 KB of checksums, and gets the buckets that differ. This needs no state on the origin's
disk and no numbering that two origins must share, and a node that restarts gains too. The checksums have 32 bits: a collision leaves one stale entry on one host, which
can cost a detour but no wrong byte.

**Gathering.** Checksums alone gain nothing after a restart, since the new roster is empty and each return is a change. So returning hosts are not told of each
other, and their checksums are compared once all are back. They hear all other news at once. My first rule ended the gathering after 200 ms with no return. That
was a wrong guess: in two restarts of three it ended early, and the flood came back. Now hosts say how many they knew to be up. The gathering ends at that count, which is at once in a small farm, or after 1.2 s with no return.

**Small frames.** Go's HTTP/2 server keeps, for each connection, a buffer as large as the largest frame that it has written, and the hosts allow 256 KiB. The origin
now writes 4 KiB at a time. The peak while 5,000 new hosts join, which sends as much as before, fell from 1,391 to 775 MB. One goroutine less for each host is part of that.

**Smaller things.** Batches that have only members are 0.1 ms apart for each host. A check-in no longer scans all others. The hosts' memos are saved less often as they grow, which
took an origin's writes in 8 s of storm from 126 to 44 MB. The log drops a burst's large entries after five more, since each save writes all that it has: then it was 29 MB.

**What lost.** Steps 4 and 5 cannot be told from noise, and 23f343c takes them out, except the signature, which was 2% of a profile. The cores are busy throughout, so
doing the same work sooner does not help. Step 3 gained nothing here either. It stays because it bounds the dials that a dead origin gets.
Garbage collection was 15% of an origin's profile, but putting it off until 800 MiB saved no time.

## Where it stands

The memory and the attaches meet the goal, and **the time does not**, on these 8 cores. It now grows with the number of hosts: 0.10 and 0.13 s for 20, 0.66 and 0.84 s for 1,000.
Of the work in a restart, about 12 processor seconds are the stand-ins', which real hosts do on their own machines.

Not tried: resuming TLS sessions, which needs ticket keys that outlast a restart and respect revocations. Not improved: 5,000 hosts that are all new must each learn of all, which
is still 1.1 GB from each origin, and 8 to 9 s where it was 10 to 11. The log also rewrites its whole tail at each save, so four attaches a second cost an origin 1 to 1.7 MB/s in a farm of 20.

## On 12 cores

The target of 3 s was set on 12 cores. There, at 4a87ab83, a restart under 5,000 stand-ins was over after 3.18, 3.18 and 2.73 s, and after 3.31 in a storm. No attach failed,
and an origin peaked at 1,030 MB. So the target is still just missed.

## On 32 cores

The 7 s behind the target were measured on 12 cores, so these figures are from a larger machine than the target's. Each row is three runs on a fresh VM, in turn with the others of its table. A run has three restarts,
and a fourth while all hosts attach. For 0.4.0 the rig was built against that release's client, with one hook added to skim the roster.

| | Restarts (s) | Median | With all hosts attaching (s) | Failed attaches | An origin's peak (MB) |
|---|---|---|---|---|---|
| 0.4.0 | 5.63, 4.54, 7.92; 5.06, 4.65, 5.46; 3.70, 4.67, 3.83 | 4.67 | 11.14, 12.76, 12.19 | 5,001 in each storm | 2,597, 2,119, 2,308 |
| With step 6 | 3.55, 2.37, 2.34; 2.56, 2.98, 2.55; 2.19, 2.33, 2.35 | 2.37 | 2.90, 2.80, 2.73 | 0 | 1,035, 1,040, 904 |

| On a second VM | Restarts (s) | Median | With all hosts attaching (s) | Failed attaches | Peak in the restarts (MB) |
|---|---|---|---|---|---|
| With step 6 (8cb10606) | 2.45, 2.08, 2.22; 2.56, 2.31, 2.57; 2.15, 2.20, 2.22 | 2.22 | 4.61, 3.06, 2.54 | 0 | 1,010, 1,004, 1,001 |
| **With steps 4 and 5 again, as it stands** (88e0ecd8) | 1.78, 1.87, 1.78; 1.63, 1.89, 1.72; 1.66, 1.79, 1.79 | **1.78** | 2.67, 2.44, 2.23 | 0 | 981, 1,023, 1,009 |
| With step 7 too (1f68ad3e) | 3.65, 2.65, 2.64; 1.87, 1.74, 1.66; 1.87, 1.74, 1.80 | 1.87 | 3.22, 2.44, 2.41 | 0 | 1,063, 863, 1,053 |

The VM's host withheld processors in the first run of each row, and in all three of 0.4.0.

**The profile is flat.** On an origin, handshakes take 21%, the kernel's sending 15%, garbage collection 9% or more, and decoding 8%. With cores to spare, the largest part that could be cut was serial:
0.7 s to stop, mostly closing 5,000 TLS connections in turn and exiting, and 0.26 s from the start to the first check-in, mostly reading the memos.

**Steps 4 and 5 are back.** Taking them out was a wrong conclusion from a rig whose stand-ins kept all 8 cores busy, which real hosts cannot do to an origin. They cut those two times to 0.39 and 0.10 s.

**6. One connection for the log.** A member pulled revocations on one connection and then called the log on another. Each waited in the listener's backlog behind the hosts, so on 8 cores a leader came 2.3 to 4.7 s after the start.
Both now use one. That does not shorten the restart. The real node's slowest attach was 3.8, 3.3, 2.1 and 5.1 s against 3.3, 5.0, 4.8 and 4.0, in one run each, which shows little. It stays because it costs nothing.

**7. A later second report** lost, and ab5e57cb takes it out. Hosts that were back put off their next report by 2.5 s. That saved a tenth of an origin's processor time, and no time.

On 8 cores the target is still missed: 3.02, 3.99 and 4.35 s, against 3.49, 4.39 and 4.82 without steps 4 and 5, in one run each. It was not measured again on 12.

## On 12 cores again

At 38083cac, three runs of three restarts took 2.80, 3.57, 3.04; 2.94, 2.78, 3.10; and 2.83, 2.69, 2.94 s. In a storm they took 3.31, 3.06 and 2.94. No attach failed.
So the median of 2.94 meets the target there, and three restarts of nine do not.
