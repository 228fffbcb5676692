# Saying why a storm is slow

A trial of 0.6.0 held the origins to 15 Mb/s, and later ran nine guests on three cores. Both times `farm` said `ok`. At 5 Mb/s `farm` itself
failed. Jobs of 0.5 s that kept arriving showed as one storm, with a whole wait of 491.9 s. The reads' waits were [already divided](blame.md),
but only for one VM at a time, over its whole life, and with nothing for processors or writes.

## The wait for processors

| Option | Verdict |
|---|---|
| `/proc/pressure/cpu`, or the load | Not built. It is the whole host's, so it dilutes guests that are pinned or have a quota, and some kernels turn it off |
| The node's own wait, which `pressure` had already | Not built. The packaged node runs ahead of the guests, so it is the last to starve |
| The scheduler's counts for the threads of the disk's clients | Chosen. The kernel keeps them anyway, they hold under any affinity, and they are the guest's own |

The counts are read once a second, and only during a boot. A sum over threads would make four starved vCPUs wait for four seconds in each, and the
greatest alone would miss a vCPU and an I/O thread that wait in turn. So the sum is scaled down by as much as the threads' running and waiting exceed the
period. A guest on a `--file` is not the node's client, so its wait is not seen. Following a job's descendants would mend that for `run`, and was not built.

A read that is answered from memory runs no new code. One that waits has one more atomic addition. A write adds to a sum under the lock that it took
already. The time of reads that were in progress is taken out of it, since a partial write waits for the image, and full origins would look like a slow disk.

## Which boots are divided

The mean of all boots hides the one starved host that everyone waits for, and the slowest boot alone may be an accident. So the slowest tenth is
averaged, and scaled to the slowest boot. A storm's own length was not used: a scheduler that spreads it over two minutes would make every storm slow.

## The cause

The largest part is usually the guest's own thinking, so the cause is the part that has grown most against the usual. That alone would call a farm
that is always overloaded `ok`, so a storm is also slow if the farm took most of its boots. The usual is one real storm, the median, since medians of
each part need not add up to any time that a storm took. One storm of the large farm has 16,000 of the 20,000 VMs that an origin remembers, so storms
have records of their own.

A starved host does not become `slow`, and full origins have no *problem*. The manual's way to choose a host skips slow ones, and in a storm that would be
all of them.

The origins are called slow if they held up boots on most hosts, since one host's slow link looks the same to that host. Counting all the boots of the last
minute was wrong twice: a healthy storm just before outvoted the slow one, and the minute's peak rate was 26 Mb/s for a link that was held to 5. Both now
go only by the time of the boots that were held up.

## Flows

A gap between boots cannot part the storms of a busy farm, which has none, and it makes a storm of each job on a quiet one. So whatever goes on
for over 150 s is a flow, and the storms in it are found by their rate of arrival. The first version counted arrivals in a slice with a place for
every 5 s. The test of odd reports gave it dates that were years apart, and it ran for ten minutes. It now keeps only the places that have a boot.

## `farm` behind a full link

Six hosts behind 5 Mb/s and a queue of 400 ms did not make `farm` fail. A queue of 6 s does, every time: the connection has 5 s. The same queue
would trip the handshake's 5 s, the client's ping at 7 s and the origin's ping at 7 s, so trying again cannot help. After the ordinary try, `farm` now
makes one with no limit but a minute, and asks for gzip, to save round trips. It keeps sending spaces after its request, so the origin has no silence to
ping. It then answered within 31 s. The price is that `farm` takes a minute longer to fail if every origin is paused or cut off. Origins that refuse
the connection still fail it at once.

## What it costs

A sample of a process with eight threads takes 76 µs (`BenchmarkDelay`), so 64 booting guests of 20 threads should take about a hundredth of a core. The
change to a read was not timed, since it adds only that one addition. With 1,000 stand-in hosts and 16,000 booting guests, on four cores of a crowded
machine, the builds took turns. The old origin was sent the new field too, so the larger reports are not in the difference.

| | `farm`, s | An origin's CPU-s in 8 s of storm |
|---|---|---|
| 3aaf686b | 0.11, 0.07, 0.10; 0.09, 0.14, 0.11 | 4.15; 4.33 |
| 2bf03903 | 0.07, 0.06, 0.07; 0.08, 0.06, 0.10 | 3.85; 4.27 |

## `run --timeout`

The keeper times the command, because only it knows whether the command has ended. A timer in `run` could fail a job that had passed a moment before.
