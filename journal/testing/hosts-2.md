# Testing the commands on a host, second pass

A model wrote this, and none of the code. It tested e6407e2, and then the first fixes at 804524b.

## Finds

Each showed at least twice on real processes, and passed without its trigger. None gives wrong bytes. The first two lose a disk.

| ID | What went wrong | In 352526e |
|---|---|---|
| N822 | `attach --resume` fails on a host that can make no socket, but the disk is no longer kept. A plain `detach` then deletes it | Yes |
| N823 | `--ttl` deletes a kept disk while a commit's comparison waits for an origin | Yes |
| N820 | A guest's first write gets EIO or hangs with the host's disk. The job has no trouble, so it is not retried | For EIO |
| N821 | The same for a guest whose connection hangs with that disk | No |
| N826 | The same for a block status that waits or fails, as for `qemu-img convert` | Yes |
| N831 | N723 remains for a client that is given `nbd:unix:PATH`, or the URI on its standard input | Yes |
| N833 | A job that keeps, commits and discards its own disk within a second is told that it was `lost` | No |
| N832 | A slow `attach` uses up its own `--ttl`. It exits 0, and the disk goes a second later | Yes |
| N824 | After 16 later orders, `warm --farm --wait` waits ten minutes for hosts that are done, and exits 75 | It waits too |
| N825 | It exits 1 if four other images are attached on a host that is done, and a share then changes | No |
| N830 | It exits 1 if a node restarts, since that carries out all the orders of the last ten minutes at once | Yes |
| N827 | `SwarmbootGuestErrors` fires again for old errors when a paused origin returns, in a running Prometheus | Yes |
| N828 | `farm` and `farm --vm` miss a failed job that only the other origin knows of, as `vms --all` did in N472 | Yes |
| N829 | N722 remains, half the time, if a host is both drained and installed anew while an origin is down | No |

At 804524b, N830, N832 and N833 still show, N827 was not run again, and the other ten scripts pass. So do 40 warmings at once.

## What held

- 3,798 commands under 148 kills, pauses and drains, with six upgrades from 352526e. 285 disks were written, kept, resumed,
  committed and read on another host, with every checked write right. None expired in use, and 86 unused ones expired, none early.
- 81 commits beside resumes, writes and `--fresh` each gave one whole state of the disk. Nine others exited 75.
- 49 rounds of up to eight warmings at once, through full caches and under faults. After 46, every command had exited 0 and 128 reads
  worked with no origin. Two of the rest had a restart, which fits N830. See the leads for the third.
- Two warmings over 3 Mb/s took 16 minutes and exited 0, one of them across two restarts (N720, N647).
- 14 mixes of drains and undos on a frozen disk ended drained, also after a restart (N641). Warmings passed beside an undo (N643).
- With `nbd/` immutable, `run`, `run --resume` and `attach --resume` exited 75, and `/readyz` failed (N644). Five commands exited 75
  on a node with the wrong key (N465).
- 96 jobs under limits of 4 to 35 processes never exited 1, and left no disk (N473). Thirteen crashed with 2, at limits under 10.
- `slow` lasted its minute over restarts of the node and both origins, twice (N467). Stalls over three restarts were reported (N463).
- Guests that first read 68 s after a restart left trouble (N474). The space for guests followed a disk that filled (N477).
- A failed or hung write after the first was trouble, also when the detach failed (N476).
- Ten of the 13 alerts fired in a running Prometheus. The page answered ten searches, odd ones among them.
- Keys of four roles could do no more than their rows say, in five commands.

## Leads

- In 1,580 more commands at 804524b, one guest never found its socket. Its `--ttl` of 6 s probably ran out during a restart.
- A node that dies after `attach --resume` has saved its record may still leave the disk unkept, as in N822.
- One warming of three images exited 1 with "its cache has lost part of the image", beside a drain and its undo. It did not repeat.
- On busy processors, one read that was sent as its node was paused did not count as slow. Eleven others did.
- With `vms/` immutable, `attach --fresh` of an existing disk and `detach --discard` exit 1, and not 75.
- With the data folder itself immutable, `/readyz` passes and `drain --undo` exits 1.
- A contributor's `publish --warm` publishes and then exits 1, where `warm --farm` exits 2 at once.
- Not tried: N462, N468 beside other writes, N471 on a second volume, N680 under systemd, N721, N724, N725 with a host down,
  the rotation of keys, and the page in a browser.
