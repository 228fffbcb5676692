# Where a release is placed

**Overturned in part.** Hosts now hold whole images, and the origins say when to wait: see [filling-hosts.md](filling-hosts.md).

At 400 hosts, the reads that only one guest makes pulled 8 GB through the origins, which is 6.7 s of their whole link. No plan can
foresee those reads, so the only cure is to have the whole image near before the guests start. Background fill was meant to do that.
But it covered only a piece's root, waited for 5 s of quiet, and ended at `detach`.

## The choices

| Design | A host holds | An unforeseen read goes to |
|---|---|---|
| None | What its guests read | Its delegate, then the root, then an origin |
| Roots only | Its share of one copy for the farm | Its delegate, then the root in another rack |
| **Every rack** | Its share of one copy for its row | Its delegate |
| Every host | The whole image | Its own disk |

Commit 5b5f26a has all four, chosen by the node's environment variable `PLACEMENT_TRIAL` (`none`, `roots`, `all`). Commit 5cef03a removes the switch.

### On one machine

`bench/placement.sh` at a175514: 16 hosts in racks of 4, a 1 GiB image, and a fifth of each boot private. These are medians of three
alternating runs. The bytes are dependable. The times come from 6 cores of a busy machine, and only rank the designs.

| Design | Next release, MB a host | In its storm: MB from origins | from other racks | within racks | Slowest boot, s | Reads, p99, ms |
|---|---|---|---|---|---|---|
| None | 1.0 | 83 | 151 | 402 | 3.91 | 7.2 |
| Roots only | 2.2 | 0 | 152 | 403 | 3.79 | 4.7 |
| Every rack | 5.9 | 0 | 0 | 416 | 3.72 | 3.6 |
| Every host | 20.6 | 0 | 0 | 0 | 3.59 | 1.2 |

### On 400 hosts

40 machines of 8 cores ran ten hosts each, with 800 guests, a 30 GB image and 3% private reads. The build was 75dbfc7 with
`--memory 1GiB`. Each figure is one run, and the machines' processors were the limit.

| | Roots only | Every rack |
|---|---|---|
| `warm --farm --wait` on empty hosts | 14.5 s | 27.5 s |
| The origins sent for that | 12.5 GB | 12.8 GB |
| The storm after it: slowest and median boot | 11.4 and 9.2 s | 11.5 and 8.5 s |
| Between hosts | 84 GB | 60 GB |
| Of that, across racks | 24 GB | 0.08 GB |
| The next release's storm: slowest and median boot | 10.2 and 8.1 s | 9.4 and 7.7 s |
| Across racks | 12 GB | 0.02 GB |

"Every host" was not run there, since ten copies of 12.4 GB did not fit a machine's disk.

## Why every rack

Any placement takes the origins out of the storm, and that is most of the gain. Roots alone place twice as fast, in a twentieth of the
space. At 400 hosts, racks shortened the median boot by 5 to 7%, and the slowest by 7% in one storm and not at all in the other.

They were chosen for what these machines cannot show. Their racks had no uplinks, and with roots alone 24 GB crossed between racks in
11 s, which is about 0.9 Gb/s each way for each of 20 racks, on reads that guests wait for. Roots also keep one copy, so a dead host's
pieces come from an origin again. The cost is paid once: after the first 600 MB, a release adds about 30 MB to a host.

Holding everything is the fastest, by 0.13 s in the small storm. It needs 12.4 GB of every cache, and by arithmetic 100 s of a
1 Gb/s link for a first release and 5 s for each later one. That is longer than the boot that it would shorten.

## The targets

Both are for the next release on warm hosts, at 75dbfc7 with default flags, in one run each.

| Target | Aim | Measured |
|---|---|---|
| 400 hosts: bytes from the origins, from the publish on | 1.2 times the new bytes | 636 MB for 635 MB. de13a33 sent 3.0 GB |
| 400 hosts: slowest boot, 12 s after the publish | 0.4 of de13a33's | **Missed:** 8.8 s against 14.2, or 0.62 |
| 40 hosts with a machine each: median boot | 1.15 times a local disk's | 4.90 s against 4.33, or 1.13 |

The floor of the miss is the local disk. On the same machines its slowest boot took 5.5 s, which is 0.39 of de13a33's, so the aim asks
for a swarm that costs nothing. In the storm the origins sent nothing and 9 MB crossed racks. What is left is 2.4 CPU-s a host, with ten
hosts on 8 cores, and two thirds of that is in the kernel. Neither roots nor racks can remove it, and with a machine for each host it hardly shows.

## What went wrong

- **Placing slowed the stragglers.** A host put off its own placing while its guests read, which was not enough. In a cold
  storm of 400 hosts, those that finished first pulled their shares through roots that were still booting. Each of those sent 37 MB/s
  where it had sent 8, and the slowest boot grew by 2 to 4 s. Since 9f708ce a busy host refuses to relay idle work.
- **An overloaded farm looked quiet,** because its guests read so slowly, and began to place in mid-storm. [farm-costs.md](farm-costs.md) has the run, and 5086f1c the cure.
- **Fill polled the cache,** because a `Get` at idle urgency started at once. An idle reader now waits in the scheduler's backlog, so the
  placer knows when it is done, and `warm --farm --wait` can say so.
