# Learn within a storm, and what a cold host still costs

The aims were 0.8 of bd3661c's slowest boot in the judge's `private` and 0.75 in `blind`, both ahead of dnbd3. **All were missed.**
[probation.md](probation.md) describes the two machines, and the other change in the builds below.

## The problem

With no plan, a host spends half as much again as with one. These are CPU-s a host from `perf`, with 10 hosts on 8 cores, one run each, and without the first touch of memory.
The last two columns are two hosts each of one storm. The others are from other runs.

| Part | `same` | `private`, before | `blind`, before | `blind`, learning and claims (579d90d) |
|---|---|---|---|---|
| zstd | 0.97 | 1.12 | 1.25 | 1.24 |
| SHA-256 and AES | 0.50 | 0.60 | 0.55 | 0.58 |
| TCP and its interrupts | 0.36 | 0.72 | 0.97 | 0.78 |
| TLS's copies, links and the scheduler | 0.31 | 0.67 | 0.81 | 0.59 |
| Go's scheduler, monitor and collector | 0.23 | 0.48 | 0.67 | 0.53 |
| Serving the guests | 0.75 | 0.99 | 0.97 | 0.98 |
| The cache, prefetch and the rest | 0.38 | 0.44 | 0.47 | 0.62 |
| All | 3.50 | 5.02 | 5.69 | 5.32 |

The gap is in messages. Read-ahead asks for a few neighbouring pieces, each of which has another delegate, so each travels alone, at about 70 µs.
A quarter of them are never read. The row's *hot* hints, which spread any piece for which two hosts had waited, also spread private pieces: 33 MB a host in `private` with 40 hosts.

## The design

Hosts report reads outside the plan to one origin, chosen by the image. It counts 64 guests at a time, and lists a piece once two to five have read it. Listed pieces form runs, each of
which only a guest that has read its last piece may extend, so guests that part ways do not mix their orders. Hosts steer along runs with a window that grows as a guest keeps to one.
The origin spaces reports a millisecond apart, so a larger farm learns later and costs it no more. That pacing has a unit test, and has not run with over 40 hosts.

This replaced the hot hints, two of the scheduler's maps and a call of the swarm. Gossip within a row was not built: it would take about 3,000 messages a host each way, and learn from 40 guests at most.

## Policies

A throwaway model ran the real policy for 40 hosts, with 4 ms for each fetch and no limit on links or processors. A host needs 342 MB and 12,844 pieces for the recorded boots, and 352 MB for
the 80 generated ones, which have private reads. The model has no hot hints, so its first row is worse than bd3661c. Each row changes the one above it, or the one named.

| Policy | Recorded: MB a host; messages; decoded; misses a guest | Generated: MB a host; the origins'; misses |
|---|---|---|
| No learning | 455; 15,861; 16,550; 739 | 452; 1,615; 761 |
| Runs | 414; 11,861; 15,309; 423 | 475; 1,615; 503 |
| And a hot set, from a quarter of the guests (A) | 432; 11,557; 15,464; 408 | 490; 1,614; 431 |
| Decode only as much read-ahead as the stream has read, up to 128 KiB | 427; 11,341; 14,037; 406 | 491; 1,615; 434 |
| **No read-ahead until the fourth piece off a run** | 424; 11,015; 14,107; 456 | 459; 1,455; 525 |
| Until the tenth | 408; 10,419; 13,963; 516 | 435; 1,285; 614 |
| A, with windows of 512 KiB to 4 MiB | 457; 11,349; 15,690; 291 | 539; 1,711; 353 |
| A, with a first window of 64 KiB | 414; 11,383; 14,849; 594 | 464; 1,483; 536 |

**The wrong guess was that a storm soon has nothing left to learn.** Even if one reader lists a piece, 410 misses remain. Guests that follow a run are faster than those that make it, so they
catch up, and all then wait together at its end. Over half of the misses are at that frontier, however many guests there are. Guests that start later gain more, which was not measured.

## Other designs

Whole runs vary too much to show 5%. So hosts of one storm ran different builds, two hosts each, and `perf` gave each host's time. In `private` all hosts have the same two traces.

| Design | Result | Kept |
|---|---|---|
| libzstd's decoder | 845 to 884 MB/s against 952 to 1,010; on real files 777 to 823 against 819 to 836 | No |
| Write prefetch's requests and relayed pieces on the goroutine that queues them (579d90d) | `private` 5.04 CPU-s against 4.99 | No |
| A buffer of 128 KiB under TLS, for fewer reads (d0af975) | 4.75 against 4.67 | No |
| `GOGC=400` | 4.81 against 4.67 | No |
| Collapse Go's heap into huge pages (d0af975) | 4.54 against 4.67, and 0.16 more in first touches | No |
| Two threads | Up to 0.6 CPU-s less in `blind`, but whole storms took 13.3 s against 12.3 and 11.6 | No |
| While contended, decode only when a guest reads (579d90d) | `same` 9.5 s against 7.3; `blind` 12.0 against 12.5 | No |
| Wider read-ahead, as in the model | `blind` 12.1 s against 12.5, for 14% more from the origins | No |
| One delegate for each 512 KiB of the image | `blind` 10.3, 10.5 s against 11.2, 10.5; 4.91, 5.01 CPU-s against 5.67, 5.13 | No |

The last attacks the messages themselves, and is the best lead. Its trial padded each piece until its name fell in its region's slot, and knew the region from the judge's
generated bytes, so it was not committed. Its one pair of `private` runs, 16.7 s against 15.6, shared their cores with other work and shows nothing. A real design needs a key for routes beside the name, which placement, shares and every release that reuses the piece must agree on.

## The result

| Slowest boot; CPU-s a host | bd3661c | Now | Ratio | dnbd3 |
|---|---|---|---|---|
| `private`, 32 cores | 13.65, 13.56; 7.2, 7.1 | 13.38, 13.06; 7.0, 6.8 | 0.97 | |
| `blind`, 32 cores | 15.98, 15.47, 14.49; 9.7, 8.8, 8.3 | 14.69 to 15.81, median 15.33; 7.9 to 8.4, in nine runs | 0.99 | |
| `private`, 8 cores, one run | 11.1; 6.6 | 11.2; 6.6 | 1.01 | 9.55; 4.8 |
| `blind`, 8 cores, one run | 13.9; 8.0 | 12.4; 6.7 | 0.89 | 9.53; 4.3 |
| Generated boots with no plan, 8 cores | 13.7, 15.9; 7.7, 8.9 | 14.5, 13.7; 7.8, 7.4 | 0.96 | |
| Generated boots with a plan, one run | 13.4; 7.5 | 12.6; 6.7 | 0.94 | |

"Now" also has that day's other changes. bd3661c's first `blind` still paid for some new memory, so on touched memory `blind` may be 2% slower. Its median boot is 13.9 s against 14.2.
With 40 hosts, each receives 7% less in `private` and 5% less in `blind`. With generated boots and no plan, the origins send 12% less and hosts 8% less. It is kept for those bytes.

**The floor.** On 32 cores both storms are bound by processors, except for the first four seconds of `private`, in which the origins' link is full and a third of the cores are idle.
`private`'s guests read 884 distinct MB, which take 7.4 s on that link, and the origins send 934. To reach 0.8, a host must shed about 1.7 of its 7 CPU-s. zstd, SHA-256, AES and TCP are half of
its time, and serving is a fifth, so that is three quarters of all the rest. dnbd3 neither verifies nor encrypts, has pieces twice as large, and asks four peers where a host here asks twenty.
