# Bringing the libtorrent rival into the repository

## The problem

The README compared Swarmboot with a libtorrent swarm, but the rival and its harness lived in an outside referee, so no reader could
repeat the comparison. The figures had also gone stale: the README gave the rival 146 s
for a new release, while the referee's current rival, which carries its profile over to the new image, took 21 to 22 s at the same size.

## Where the driver lives

| Option | Verdict |
|---|---|
| A `--system` flag on `lab storm` | It would ship the rival's settings and profile code to every host. Not built. |
| A program that imitates `swarmboot`'s command line, given as `--bin` | It would have to imitate the control socket, the store and learning too, and each attach would cost it a process that it does not need. Not built. |
| **A program of its own, behind an interface of two methods** | Chosen. It shares the lab's guests, network, faults and report. |

The local disk now goes through the same interface as a node and the rival, which removed its special cases and gave it a CPU figure.
The C++ is the referee's, with one statement split in two for the linter.

## What the lab had to learn to be fair

- `--warm` ran an untimed `warm --wait` on every host after publishing. That gives Swarmboot the whole release for free, and the
  rival nothing. `--at-publish` publishes over the origins' links and starts the guests 20 ms after that ends. The usual half second
  before the start would have been time to fetch in.
- `--local` booted all five recorded traces, while a farm boots only the two that training leaves. It now holds out the same three.
- Recorded boots had no private reads; `--add-private` adds them as the referee does.
- The origins' bytes came from Swarmboot's own counters. The comparison uses the kernel's, for every system.

## Do the two harnesses agree?

The rival ran in each harness alternately, three times, with the same images and traces: 4 hosts at 1 Gb/s, and origins sharing 1 Gb/s.
It had 4 cores of a machine that other work kept at a load of 20 to 36, so the times are for this check only. Each is the slowest boot's
median and range in seconds.

| Storm | Referee | Lab | Origins' MB, referee | Origins' MB, lab |
|---|---|---|---|---|
| `same` | 11.0 (10.7–11.7) | 11.1 (10.9–14.0) | 1,050 | 1,047 |
| `next` | 12.4 (12.4–13.1) | 12.3 (12.2–13.4) | 1,139 | 1,139 |
| `private` | 15.4 (15.2–15.7) | 15.5 (15.2–15.7) | 1,499 | 1,493 |
| `blind` | 19.2 (18.9–19.8) | 19.2 (19.2–20.6) | 1,441 | 1,455 |

Medians agree within 1%. In one run each, Swarmboot's `warm` took 4.14 s after a publish of 4.69 s in the referee, and 4.11 s after
4.74 s in the lab; the local disk took 4.00 and 4.01 s. Swarmboot's `same` first took 6.1 s in the referee and 7.6 s in the lab, minutes apart.
That was the machine's load: three alternating pairs gave 5.9 s (5.5–6.3) and 6.0 s (5.3–6.3), with 338 MB in every run.
The harnesses were not compared at 40 hosts, nor in `paused`, where they freeze different hosts.

## A linter that checked nothing

cppcheck first passed in 0.06 s. A planted out-of-bounds read showed that it had skipped the plugin and the headers that only the plugin includes,
because of one unknown macro, and that it reports this only with `--enable=style`. With both put right, it finds the planted read.

## Dragonfly

Dragonfly 2.1.67 was run once, behind nbdkit's `curl`, `cache` and `cow`, with the profile's ranges prefetched. With 8 hosts at 1 Gb/s in the
`same` storm, the slowest boot took 31.0 s. Two runs each on that machine gave Swarmboot (commit de13a33) 6.8 and 8.0 s, the libtorrent stand-in
11.9 and 12.7 s, and a local disk 5.0 and 6.0 s. The run was lightly tuned, and its harness is not in this repository.

## What the rival does

[bench/libtorrent](../bench/libtorrent) stands in for [VMTorrent](comparison.md). Each origin runs a BitTorrent seed, and each
host runs nbdkit with a plugin that fetches pieces of 256 KiB, checks their SHA-1, and keeps the guests' writes. A small Go
program starts them under the lab's guests and network. None of it is in the `swarmboot` binary.

- A host connects to both origins and to about 64 hosts at most, over plain TCP with no choking. It talks to nobody else.
- A piece that a guest waits for has the top priority.
- From the first attach, a host also fetches the next 128 MiB of a *profile*, rarest piece first. The profile lists what the
  training boots read, in order of mean first use. For a new release it is carried over by the content of 4 KiB blocks.
- Outside the profile, a host fetches any 2 MiB region that is read twice or approached in sequence, and whatever a quarter of its
  peers hold.
- An origin gives a piece to the first host that asks, and sends the others to their peers for 200 ms.

[settings.go](../bench/libtorrent/settings.go) has the settings, which were tuned with 8 hosts. To try others, add a flag such as
`--set window_mib=256`. `--logs DIR` keeps the daemons' logs.
