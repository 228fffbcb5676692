# Named faults on real processes

`test/faults` breaks a farm of real processes in one named way at a time, under guests that keep 16 reads in flight and check
every byte. `test/e2e` runs the operator's commands. Random mixes of faults belong to the history check.

## Making sure that a fault is felt

A small boot lasts a fraction of a second and read-ahead soon holds the rest, so a fault on a timer can land after the last miss
and prove nothing. So the harm is done when a quarter of the bytes have been read, and a second wave then attaches and reads
*other* files. Where the harm could go unnoticed, the test asserts its trace: the lying source was asked, a cache write failed,
pieces wait for the frozen disk, the only holder is the only one.

| Fault | How it is made |
|---|---|
| A full cache disk | An 8 MiB tmpfs for each host, filled by the test mid-storm |
| A hung or slow cache disk | `fsfreeze` on a loop-mounted ext4, held or repeated in 400 ms spells. It stops writes only; hung reads are in `internal/swarm/cache` |
| A lying or stalling source | A server in the test with the farm's key, on the roster or at an origin's address |
| A false advertisement | The test subscribes to a returning host from its first moment, and asks for each piece that it names. This shows "verified"; "synced" needs the crash tests |
| An upgrade | SIGTERM and a start, of the same binary |

The 2 s deadline is asserted when at most a tenth of the hosts are harmed, for guests on the other hosts. A sick cache disk
excuses nobody. Those tests run one at a time.

## What was measured

The worst read in ms, in one run each. The first column is 20 hosts on a 32-core virtual machine that was busy with other work;
the second is 10 hosts and all their guests pinned to 2 cores. `go test -v ./test/faults` prints these.

| Fault | 32 cores | 2 cores |
|---|---|---|
| All miss the same 50 MB (1.00 copies from the origins, also as the hosts start) | 133 | 287 |
| The only holder is paused | 496 | 573 |
| The only holder crawls at 2 Mb/s | 224 | 390 |
| A tenth crash and return, the worst of four kinds of cache | 125 | 462 |
| A tenth paused, or cut off one way | 216 | 416 |
| A rack cut off, or half the hosts gone (the other hosts' guests) | 251 | 374 |
| One origin dead, silent, old, empty or damaged | 391 | 473 |
| A source lies, or stalls midway | 386 | 781 |
| The cache disk is full, hung or slow | 54 | 1,002 |
| A 4 MiB cache | 142 | 1,351 |

A host with a frozen cache disk passed 316 MB through a peak of 131 MB of memory. For the next release, a warm host fetched
7.6 MB and a cold one 51.2 MB. A restart paused `qemu-io` for 1.01 s without systemd, which is QEMU's first retry.

## What the tests found

- **Overloaded origins repeat each other.** With both at 20 Mb/s, each piece left them 1.25 and 1.36 times in two runs, against a
  limit of 1.2. In the second, repeats at one origin were only 5%; the rest was the same piece from both.
- **An origin that answers pings but sends no piece is never suspected.** Each fetch that prefers it waits for the 0.8 s fallback,
  and a read can need two fetches in a row. The worst read was 1.64 s on 32 cores and 2.16 s on 2, which breaks the promise. A paused
  origin, which seemed the worse fault, costs only 0.4 s.
- **The NBD server could lose a warning.** It stopped counting a bad client before it logged the cause, and a `Close` in between
  silenced the log: 3 failures in 6,000 runs of `TestBadRequestsEndTheConnection`, and none in 12,000 with the order reversed.
- **A node saves its roster 2 s after learning it.** Killed within 2 s of its first start, and restarted with both origins down, it
  knows no peer until an origin returns. The first draft of `TestBothOriginsAreGone` did just that, and hung. No promise covers it
  and no byte is wrong, so the test now waits for the file before the kill.
