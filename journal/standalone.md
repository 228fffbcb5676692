# Booting an image without a node

## The problem

A developer with a failed job could boot its disk only on a host. A laptop that ran a node needed the fleet's key, slowed the hosts that were routed
through it, and held back `gc` once it was closed. [`export`](export.md) fetches the whole image, of which a boot reads a small part.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| A small server of its own, from `imagedisk`, `overlay` and `nbd` | My first plan. But `run` asks a node for its disks' clients and trouble, and that is how it judges a job. Several disks, files and vhost-user would be wired twice too |
| A whole node, with a roster of itself | The scheduler takes an origin that holds demand back for a failing one, and hedges. A reader must be held back |
| A node inside the command, with a cache over `swarm/direct` in place of the swarm | Chosen. `run` reaches it through the usual control socket, so only its start and its end are new |

The node does not check in, hand in profiles or speak for a ledger. Its folder ends with the job, so `--keep-on-failure`, `--resume` and the commits are refused:
a commit that failed would have nowhere to keep the disk.

**Yielding.** Every request has the idle urgency, even when the guest waits for it, [unless all origins lack the piece](testing/standalone-and-data-path.md). An origin then sends a reader's pieces in the order of asking,
so the reader keeps its own prefetch within a window that aims at 5 ms of queue.

**Two runs at once.** I expected to need a cache for each run, or hard links. But a cache extends only the segments that it made, trusts nothing
that it finds, and already copes with deleted files. So runs share the folder as it is. Each sees what was there when it began, and once a second it trims the whole
folder to the limit, oldest segment first. Twelve cold runs at once each read a 140 MB image rightly, and left 20 MiB under a limit of 20.
A node hashes its whole cache at each start, in order to advertise it. A reader skips that, and hashes a piece when it is first read.

## Figures

`bench/standalone.sh` on 8 cores, with one origin behind 1 Gb/s and all files in memory. The guest replays a recorded boot that thinks for 3.2 s, and checks every byte.
Its 334 MB take 2.7 s of the link, so the floor is 3.2 s. Times are of the whole command, in seconds:

| | Standalone | A node |
|---|---|---|
| An empty job | 0.091, 0.079, 0.058 | 0.049, 0.044, 0.051 |
| Cold, with no profile | 7.9, for 440 MB | 6.4, with another trace |
| Cold | 7.0, 5.2, 5.0 | 5.0, 4.0, 4.1 |
| Warm | 5.7, 5.2, 5.5 | 3.9, 3.8, 4.0 |
| Cold, beside a standalone `nbdcopy` of the image | | 4.1, 4.0, 4.2 |

So a greedy reader costs a host nothing that shows. But a warm run was no faster than a cold one. These had 256 MiB of memory, since I guessed that
one guest would need no more. Two changes were then tried in turn, on warm runs:

| Change | Seconds | Kept |
|---|---|---|
| None | 5.6, 6.1, 5.8 | |
| Processors are kept awake | 5.8, 5.6, 5.2 | No. It would cost a laptop's battery |
| Up to 1 GiB of memory | 4.7, 4.7, 4.8 | Yes |

The rest of the gap is probably the reading, hashing and decoding of pieces, which a warm node has done before its guest starts. I did not profile it.

## Limits

- Each start needs an origin, even if the cache has every piece.
- An origin that hangs costs a read 10 s before it goes to another. Promise 4 is for hosts.
- A distant or slow link has not been timed.
