# Decode just in time when processors are scarce

This overturns two findings: that decoding only what steering asks for does not pay ([ready-memory.md](ready-memory.md)), and that idle processors should
sleep whenever the node waits for one ([awake.md](awake.md)).

## The problem

With 40 hosts on 32 cores, the lead over libtorrent was 1.8 in `same` and 1.9 in `next`, and the aim is 2. With 8 hosts, `warm` took 0.88 of a local disk's time,
and the aim is 0.85. One build varies by 5% from run to run, and each idea was worth 3% or less. That is why earlier single runs had shown nothing.

So each idea got a switch, and the switches were varied together in an orthogonal design. Half of the runs then have each switch on, and a regression gives its gain
with a standard error. All figures are the judge's slowest boot in seconds, on an otherwise idle 32-core VM whose memory had been touched, unless a line says otherwise.
Hosts were idle for 1 to 3 s beforehand, and the runs of `same` shared one set of training boots.

## Each change by itself

`same` with 40 hosts, 25 runs on top of 3eb0f9a, which took 9.54 s and 4.87 CPU-s a host. The standard error is 0.08 s and 0.05 CPU-s, or 0.11 and 0.06 in the last three rows.

| Switch | Slowest boot | CPU-s a host | Kept |
|---|---|---|---|
| **While processors are contended, decode only what steering asks for** | -0.31 | -0.11 | Yes (0ceba88) |
| **Keep idle processors awake while they are contended too** | -0.23 | -0.10 | Yes, unless the node is starved (dd0e4b9) |
| Huge pages for Go's heap | -0.18 | -0.13 | No |
| **Tell prefetch of a read after its reply** | +0.13 | +0.03 | Yes, for hosts with cores to spare (7974618) |
| Leave a request in the socket until it is answered | +0.02 | -0.01 | No |
| A timer slack of 1 ms, to slow Go's monitor thread | +0.07 | 0.00 | No |
| The kernel's usual turns, and not short ones | +0.39 | +0.01 | No |
| Short turns for the NBD threads alone, and `SCHED_BATCH` for the rest | +0.04 | +0.02 | No |
| The same, with nice 10 for the rest | +0.52 | +0.12 | No |

- **Decoding late** moves 1 CPU-s a host out of the first seconds, when fetching fills every core, into the rest of the boot. The guests' own time fell by 6% too, probably because
  they now copy bytes that are still in a cache. A host with a core to spare decodes on arrival, as before, and that is what the earlier trial had lacked.
- **A machine that is nine tenths busy still wakes an idle core for many requests.** In `perf`, wake-ups were a tenth of a node's time. An earlier run had lost by holding
  the limit throughout, with five nodes on each of 40 machines. The limit still needs 500 requests a second, which guests that wait for the network do not reach, but that farm was not run again.
- **Huge pages** need the node to find its heap in `/proc/self/maps` and collapse it every second, which brings back pages that Go counts as returned. That would break
  [the memory limit](memory-limit.md), for 2%.
- **A wrong guess:** taking a request out of the socket wakes a client that also polls for room to write, as Go's do. That interrupt is 4% of the time spent serving, but putting it off gained nothing.
- **Another:** that turns of 100 µs made the decoding threads thrash. Without them, guests wait behind those threads.

With cores to spare, the node's part of a read's latency is what counts. Twelve runs of `same` with 8 hosts and 10 Gb/s links took 5.8 s, in a sitting with some stolen time.

| Switch | Slowest boot | Median read, µs |
|---|---|---|
| **Tell prefetch of a read after its reply** | -0.14 | -7 |
| Leave a request in the socket until it is answered | -0.09 | -1 |
| Send a large reply's header first, so that the client wakes meanwhile | +0.01 | +2 |
| Pass pages by reference from 16 KiB, not 32 | +0.06 | -2 |
| Huge pages for Go's heap | +0.10 | -3 |
| `--no-keep-awake` | +0.39 | +37 |

The standard errors are 0.05 s and 1.5 µs. Only the first switch was kept.

## Tried afterwards

| Design | Result |
|---|---|
| While contended, fetch the hot set only 64 MiB ahead of the guests | `same` 9.35, 9.40, 8.91 against 9.16, 9.10, 8.75; `next` 9.74, 9.46, 8.89 against 9.38, 9.28, 8.40. It took 0.1 CPU-s a host more |
| Queue the pieces that were put off, and decode them in a lull; collect garbage less often; a higher threshold for starving | Eight runs, spoilt by stolen time. None showed a gain, so none was kept |
| libzstd's decoder, again | 702 to 734 MB/s against 738 to 804 on the judge's image, and level on real files, on a busy machine. Frames have no checksum to leave out |

Profile-guided optimisation was not tried. Most of a node's time is in assembly or the kernel, and most of the rest waits for memory.

## The result

Three alternating runs of 3eb0f9a and of main at 7974618, which also compiles plans faster. The machine grew faster during the sitting, so compare them in pairs.

| Storm | 3eb0f9a | Now | Gain | Against the aim |
|---|---|---|---|---|
| `same`, 40 hosts | 9.56, 9.62, 9.34 | 9.16, 9.10, 8.75 | 4 to 6% | A lead of about 1.9: missed |
| `next`, 40 hosts | 10.10, 9.48, 9.04 | 9.38, 9.28, 8.40 | 2 to 7% | About 2.0: on the line |
| `warm`, 8 hosts | 5.44, 5.28, 5.17 | 5.32, 5.17, 5.08 | 2% | 0.88 of local's 6.03 and 5.85, from 0.90: missed |

libtorrent was not run again, so those leads are the earlier ones, scaled by the gain. Half of the gain in `warm` is a shorter attach.

## On separate machines

**With a machine for each host, the changes gain nothing and lose nothing that these runs can show.** 40 hosts had 4 cores each, two guests with 3% private reads, `gen:4GiB` and default flags.
Tunnels joined them to two 8-core origins, and machines differed in speed. The builds took turns on the same data folders. Each turn restarted the daemons, booted the last release
untimed, published a new one, and booted that 5 to 7 s later. The caches were filled, so no host fetched anything in those storms. The cold storms came first, on empty caches, with a plan from three boots.

| Storm | Build | Median boot | Slowest | Boot less thinking: median; 90th percentile | Node CPU-s |
|---|---|---|---|---|---|
| The next release | b43e2f2 | 4.86, 4.77, 4.79 | 5.64, 6.06, 5.67 | 1.56, 1.47, 1.49; 2.13, 1.98, 2.10 | 2.33, 2.24, 2.30 |
| | 3eb0f9a | 4.80, 4.83 | 5.72, 5.42 | 1.50, 1.53; 1.98, 1.96 | 2.15, 2.17 |
| Cold | b43e2f2 | 9.24 | 10.98 | 5.94; 6.70 | 6.87 |
| | 3eb0f9a | 9.03 | 11.86 | 5.73; 6.79 | 6.94 |

3eb0f9a's third run was stopped by the machines' time limit, and is left out. No byte was wrong, and no read took over 0.34 s. Host by host, the new build took 0.05 s more and 0.01 s less in the two whole pairs, with a standard error
of 0.05, and 0.08 s more when cold, with one of 0.08. Its nodes did take about 6% more processor time in the next release, which was not explained.
The median host was only a fifth busy there, and under half busy when cold, so the rules for contended processors probably did little. A busy farm of separate machines is still untried.

## The floors

**`same`.** Twice libtorrent's speed is 8.4 s. A throwaway build answered reads from a mapping of the image, in huge pages. Each row is one run with 40 hosts.

| What a host does | Slowest boot | CPU-s a host |
|---|---|---|
| Everything; two undisturbed runs of that sitting with both changes, the second with huge pages too | 9.81, 9.43 | 4.96, 4.77 |
| Fetches, but decodes nothing and never makes a guest wait for a piece | 8.88 | 4.10 |
| Only serves, though placement fetched 34 MB | 6.55 | 2.11 |
| The judge's local disk, in another sitting | 7.53 | 2.10 |

So a decoder that took no time would gain 6 to 9%, and the aim needs about 6% more. Moving pieces costs 2 CPU-s a host, of which TCP, AES and SHA-256 take 1.3.
Once the guests have attached, the cores are 1 to 7% idle until 5 s, about 11% for the next 2.5, and then more as guests finish. The designs tried to fill that are late decoding, late fetching and the two lower priorities.

**`warm` with 8 hosts.** The aim needs 0.2 s less of a guest's 12,000 requests. In `perf` on a busy machine, all that the node does in Go between a read and its reply
comes to 0.09 s a guest: the index, the decoded set, the overlay's map and the meters. The rest is system calls, two wake-ups and the guest's own copy. The designs tried are
those of the second table. [vhost-user-blk](vhost-user.md) avoids the socket, but the judge speaks only NBD.

**Dear memory** was not measured again, and a host touches about as much as before. [ready-memory.md](ready-memory.md) has its two designs and its floor.

## What keeping processors awake costs

`warm` with 8 hosts on 32 cores, one run each. The processor time is the hypervisor's count for the whole run, with the boots of the last release and the publish.

| | Slowest boot | Median read, µs | CPU-s |
|---|---|---|---|
| Default | 5.56 | 155 | 527 |
| `--no-keep-awake` | 5.89 | 181 | 198 |

So it is the whole of the extra time, and it gains 6%, which the twelve runs above confirm. A rule that held the limit only on machines with few idle cores would drop that gain with the cost,
so none was added. Whoever pays for a large VM's idle cores has the flag.

## The origins' bytes in `warm`

They had been 190 MB in the storm, against efbb8a3's 95. The release adds 181 MB, and hosts now fetch their share of all of it, where efbb8a3 fetched what guests would read.
How much of that comes before the guests start varies: one run with 40 hosts had 46 MB left, and runs with 8 had 16 to 36. A host received 17 to 27 MB in the storm, which is about 0.1 CPU-s.
In the run with 40 hosts, the two logs that were read showed no placing or filling that ended during the storm. What made it 190 in those runs was not isolated.

## The targets, on both kinds of memory

The judge with `--settle 10s`, default flags and three alternating rounds, at cb7c11e. [performance.md](earlier-figures.md#the-standard-storms) has the times. The dear rows ran on an idle VM
that hands free pages back to its host, with a build that differs only in comments. Touching 4 GiB before each round took 4.5, 3.2 and 3.7 s a GiB.

| Row | Aim | Touched memory | Dear memory | efbb8a3, touched |
|---|---|---|---|---|
| `same`, lead over libtorrent | 2 | 1.94: missed | 1.82: missed | 1.57 |
| `next` | 2 | 2.18: met | 1.90: missed | 1.80 |
| `private` | 2 | 2.29: met | 1.77: missed | 2.08 |
| `warm` | 3 | 3.09: met | 2.97: missed | 2.72 |
| `next`, 8 hosts, over local | 1.05 | 1.02: met | 0.87: met | 1.09 |
| `warm`, 8 hosts, over local | 0.85 | 0.89: missed | 0.66: met | 0.89 |

**`same` on touched memory.** A local disk took 8.16 s in these rounds, and twice libtorrent's speed is 9.89. The hosts have 1.7 s, or 1.4 CPU-s each, to receive, check and decode 0.39 GB, and
TCP, AES, SHA-256 and zstd alone take 2.7. Only idle cores make up the difference, and 0.3 s of it remains. With no core ever idle, the [roofline](ready-memory.md#the-roofline-of-a-cold-host) is 8.8 s,
so **no measured floor rules this aim out.**

**`warm` with 8 hosts** is no faster than efbb8a3's on that VM, although the wait with the publish is (6.4 s against 7.0). Its nodes use 2.2 CPU-s against 1.5, and the origins still send 34 to 55 MB during the storm against 5,
so the quicker publish probably leaves more of the release's fetching to the boot. On the other VM the same build took 4.3 s beside a local disk that was no faster, so wake-ups differ between the two more than any design here does.

**Dear memory** costs a cold host 1.9 CPU-s in `same` (7.1 against 5.2) and 3.8 in `private` (10.1 against 6.3), where libtorrent pays 3.8 and 2.9, though those compare two VMs. 40 hosts peak at 67 GB. At the measured 3.7 s a GiB that is 230 CPU-s,
or 7 s of all 32 cores, and their caches and overlays in tmpfs come on top and cannot be touched beforehand. Ten idle seconds pay for only part of it. The designs tried are rationing memory by credit, always growing, and touching while idle
([ready-memory.md](ready-memory.md)). With 8 hosts the idle time covers it, and both rows are met.
