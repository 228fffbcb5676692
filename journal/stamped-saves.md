# Matching a libvirt save to its disk

Closes N2604 and N2770.

## The problem

The hook [told saves apart by their files' times](bugs/X115-saved-domain-loses-its-disk.md). An earlier save that came back through a plain `cp` had a new time, so its memory ran on a later disk
with no warning. A sound save with an old time was refused.

libvirt gives a hook little to go by. It calls none before a save. When it calls `stopped`, QEMU is dead, the file is closed, and nothing names it.

## The options

Only the last was built. The others were judged from libvirt's documented hooks and from how 9.0 behaves.

| Option | Verdict |
|---|---|
| Hash the file at `stopped` | Only a managed save has a known path, and the hook would read gigabytes while libvirt waits |
| Allow only managed saves | It takes `virsh save` away, and a managed file can be replaced too |
| Remember each file that has been restored | It misses a save that was given up, or made on another host |
| Have the hook `restore`, which may rewrite the XML, put a stamp into it | No hook may rewrite the XML of a plain boot. So the first saves of two boots would look alike |
| Put a stamp into the persistent XML | It edits the user's definition, and transient domains have none |
| Put a stamp into the live XML, with `virsh metadata --live` | Chosen |

A hook that waits for libvirt deadlocks, so the hook starts `virsh` and leaves it. It does so at `prepare`, which puts the request first in line for when the start ends: `virsh start && virsh save` gets its stamp. libvirt lets a
request wait for only 30 s, so `started` asks once more.

**Safety does not depend on that race.** Each request has a fresh random stamp and is made once, so no two runs can get the same one. The stamp that a run begins with is noted, and never counts. A run that lost the race, or had no
`virsh`, is refused until an operator adds the stamp that the refusal names.

The stamp is read from the file that libvirt has open, and not from the hook's input, since `virsh restore --xml` replaces that.

## What I had missed

`virsh snapshot-create --memspec` writes a file just like a save's, with the same stamp, and the guest then goes on. The times had caught that by luck. So the hook compares the file's bytes with those of each such snapshot of the
same run that libvirt has a record of, and refuses if one cannot be read.

A snapshot with no record leaves no trace that I could find. One use of a time therefore stays: a file whose inode has not changed since before the save began cannot be that save. It goes by the time of change, which
no copy or `touch` can set back, so it refuses a sound file only if a file server's clock is behind, and `touch` mends that. Once such a snapshot's file has been moved or copied, it passes. That is N2770. 0.6.0 let a copy pass too, but
caught a move and `cp -p`. Keeping its rule as well would have refused sound saves with old times. Only a process that watches each domain for its whole run could do better.

That was the first version, b9e43271. It took a wrong answer in one corner for the comfort of a plain `cp`, and a second look reversed that. The file must now have the stamp, *and* a time of modification between the save's start and its end.
0.6.0's rule had no upper bound, which is what let a fresh copy pass. A sound file that has lost its time is refused, with the `touch` command that vouches for it; 0.6.0's manual already asked for the time to be kept.
What no hook can see is a copy of an unrecorded snapshot that is made during the save itself, or one that comes through a pipe. The manual says so.

## Saves of 0.6.0

They have no stamp, and only a time could tell them apart, so they need an operator's word. I built stamping at the hook `reconnect`, so that a restart of libvirt would stamp the running guests, and took it out before any commit.
libvirt kills a guest whose `reconnect` fails, which is why the packaged script never runs the program for it (N1502). The changelog has the one command instead.

I tried that word once with the real programs: 7247799c's hook made a managed save, the new one refused it, and restored it once the stamp from the refusal was in its XML.

## What it deleted

The trust in times of modification, which can now only refuse a file. The hook has grown by about 200 lines, of which half are for snapshots.

## What it costs

Each start runs `virsh` twice, and waits for neither. These are means of ten rounds of start, save and restore of a 64 MiB guest, in three alternating runs on four cores of a very busy machine:

| Build | Start, s | Restore, s |
|---|---|---|
| 7247799c | 1.22, 1.28, 1.27 | 1.92, 2.05, 2.03 |
| ff5ab511 | 1.24, 1.24, 1.30 | 1.98, 1.98, 2.03 |

Each of those 30 saves followed its start at once, and each had its stamp. Each waiting `virsh` holds one of libvirtd's workers during its domain's start. The hook now depends on the header of libvirt's saved files, and on the folder of its snapshots' records. It was tested with libvirt 9.0 alone.

## Tests

`libvirt/matches-save-by-content` and `libvirt/refuses-snapshots-file-of-memory` run a real libvirtd, and both fail on 7247799c. `libvirt/refuses-copy-of-unrecorded-snapshots-memory` failed on b9e43271, and holds now.
