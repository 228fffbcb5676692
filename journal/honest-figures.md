# Figures that stay true when something is wrong

The first release's `farm` was right in a calm storm and wrong in a troubled one. Nearly every fault had one cause: a figure was made
from events that had finished, in a process that was running. Timings here are from a shared machine, and only show the kind of error.

| Trial | de13a33 | Now |
|---|---|---|
| Read 20 MiB, wait 7 s, read 90 MiB | Booted in 139 ms | 7.3 s |
| A link that passes pings and drops large frames, for 20 s | 4 hosts up, none slow | One slow, with the read's age and whom it has asked |
| ext4 turns read-only under a node | `/readyz` 200, and the host up | 503, and the host faulty |

## When a boot ends

A node sees no login prompt, only reads. Any rule is a guess, and there are two ways to be wrong: a guest pauses in its boot, or
goes on reading a little after it.

| Rule | Guest with a 7 s lull | Seven recorded boots of 66 to 78 s | Those, with 5 new pieces every 30 s for 10 minutes |
|---|---|---|---|
| The first 5 s with nothing new (de13a33) | Wrong: 0.1 s, and 20 of 110 MiB in the profile | Right | Right |
| The first 60 s with nothing new (not built) | Right, a minute late | Right, a minute late | Wrong: 666 to 678 s |
| A 5 s lull, undone by a tenth more pieces within a minute (chosen, e8787ae) | Right | Right | Right |

The last two columns come from a model of the rules over `testdata/boots`, with 64 KiB blocks for pieces. The recorded boots have no such lull, so they
could not show the fault. An earlier patch, a minute's grace below 128 pieces, cured the firmware's pause and not the kernel's.
The chosen rule counts a heavy job that follows within a minute as part of the boot. For the profile that is what one wants.

The timer's state is saved at each change of phase, so a boot goes on over a restart. The origin joins the two runs' counts by the VM's name and time of attach.

A copy of the disk made `warm` fetch everything. Size alone cannot tell a copy from a boot, since a guest may read most of a small
image. A copy reads nine tenths of the pieces *and* reads them mostly in order.

## Waits by the clock

Waits were sums over pieces. Four large reads that took under 0.3 s in all were said to have waited 7.9 s for origins. Now the time for which
the guest had any read outstanding is divided in proportion to those sums. It is divided each time the oldest read ends, not once over the totals,
or one read of 500 cached pieces would outweigh a long wait for a single piece.

A host cannot see why its delegate is slow, so the piece's header says how long its sender waited for an origin (cffb758).

## What has not finished

A hanging read is in no histogram, so reports carry the number of reads in progress and the age of the oldest. That was not enough:
a guest whose *first* read hung was waiting for the index, had named no piece, and so was not even booting. It was seen only by reading the whole output of a trial that passed.

A paused node times nothing: a 12 s stall showed as a worst read of 3.47 ms. The node now notices gaps in a timer of its own, and reports them apart from reads.

## Disks are probed

Counting failed writes says nothing of an idle host, which is just where a scheduler puts the next VM. Trying the disk inside `/readyz` would
hang the check along with the disk. So each daemon writes one byte every 3 s, and checks answer from the last result. The write is not synced, since
that would hold up guests' own syncs. A device that fails only at write-back is therefore seen when a guest flushes, or when the file system turns read-only.

A caller with a wrong key makes an origin unready only while no host is checked in. Otherwise any stranger could take it out of service.

## Who is missing after a restart

The roster starts empty, so a dead host vanished. The catalogue already stores every host until `forget`, so the origin expects those.
But it knows nothing of racks or drains, and a host that was drained and switched off came back as missing, with an alert.

| Option | Why not |
|---|---|
| Add them to a host's statement | Statements decide what `gc` frees. A label is no reason to touch that |
| Ask the other origins | It fails with one origin, and after a power cut |
| A file of labels, `racks.json` (chosen, 9d50217) | One more file, which may be lost |

## How warm an image is

The first count was of the answers to `warm --farm` (75dbfc7). The usual path has no such order, since hosts place a release by themselves,
so the page showed nothing. A host that restarted would also have dropped out of both sides of the count. Hosts now report their placer's state, and the count is out of all hosts that are up.
