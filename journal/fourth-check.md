# The fourth check

A model that wrote none of the product checked the promises again, on 9c4537e. It follows [third-check.md](third-check.md), and changed no test.
No run had a wrong byte, a lost write or a leak. **One harsh run of three failed**, on a `verify` that could not repair a removed image.

## Runs of the history check

All ran as root on one 32-core machine, with their files in memory. Those on 9c4537e had 8 cores each, and the others shared a busy machine.

| Run | Commit | Result | Faults | Reads | Slowest with a deadline, s |
|---|---|---|---|---|---|
| `-harsh -seed 31` | 9c4537e | Passed | 45 | 801,362 | 0.87 |
| `-harsh -seed 980030481` | 9c4537e | **Failed** on promise 6 | 45 | 782,970 | 1.05 |
| `-harsh -seed 640763980` | 9c4537e | Passed | 45 | 790,754 | 0.86 |
| `-seed 499364889` | 9c4537e | Passed | 38 | 321,622 | 0.51 |
| `-soak 5m -seed 984552183`, 4 cores | b358a7f | Passed | 101 | 232,897 | 1.09 |
| `-seed 332600308`, 5 cores | e4b54a7 | Passed | 38 | 131,245 | 0.66 |
| `-seed 986101476`, 2 cores | e4b54a7 | Passed | 38 | 134,252 | 1.77 |
| `TestAnOldOriginCatchesUpBeforeItAnswers`, five seeds | e4b54a7 | Passed | | | |

### The failure

A commit was removed, and its only VM was detached. The first origin freed it, but the second was killed during that `gc`, and its store was later damaged.
A host lists a release only while an origin that it hears still holds the image. One host could reach only the first origin, so it dropped its release, and the second origin
spared the image again. `verify` there then failed, since nobody had the pieces, and a `gc` exited 1.

A script repeated the failure of `verify`: cut a host from one origin, remove and free an image, and give that origin its earlier store without the packs. Without the cut it passes, and it
passes once the cut has healed. Three earlier forms of the script did not fail; in at least two, the first origin had copied the image back.

Promise 6 covers neither a removed image with no VM nor `verify`'s exit code, so no promised data was lost. But the alarm is false, and **it is not fixed**. The check's rule stays, so it can fail this way again. *(Since fixed: see [X11](bugs/X11-killed-gc-spares-freed-image.md).)*

| Cure | Verdict |
|---|---|
| Hosts list every release for good | A statement would grow with every name that was ever removed |
| An origin also tells hosts of what the other origins hold | The host must be up and reach it, and an origin that is back with an old disk spares the image until then |
| `gc` marks the name as freed before it deletes anything, and origins then spare it only for hosts that say they use it | Built (03c432b), and taken out again |

With the mark, the script's `verify` passed during the cut, and so did 2,000 simulated seeds. A second reader then found a way to lose data, which was not reproduced. An origin that is back from a backup hands out the freed name,
and the host is cut off before it states its use. Its horizon spares the image today, and the mark would override that. A false alarm is the lesser fault. A mark that lists the hosts and horizons that it
covers might do both jobs. Two harsh runs with the mark were stopped half-way, once it was given up.

The cut was meant to be whole. Healing an origin's link also ends a host's cut from that origin, so overlapping cuts are weaker than the record says.

## Promise by promise

Scripts on the same rig and checker covered what the history check leaves out. They are not kept.

| Promise | Result | What the scripts added |
|---|---|---|
| 1. Right bytes | Held | 220 hosts with [inlets](inlets.md). Hosts beside 12 busy loops for each core |
| 2. Honest advertisements | Held | |
| 3. Private writes | Held | |
| 4. Timely reads | Held, except far short of processors | Inlets, below. After a storm of 10 hosts, the farm fell to about 7 kB/s within 2 s (54ffe39) |
| 5. Kept writes | Held | |
| 6. Kept images | Held, but see above | Clones at the original's address, under load: exact copies from before an attach, and later ones on another machine. Each took a new ID. The case that the promise leaves out did lose its image, and the checker saw it (54ffe39). Each origin was killed, paused, cut from the other, filled or cut off from power during a relayed publish; both held each confirmed image through a power loss |
| 7. Fixed names | Held | Origins with no `--peers`, emptied, rewound and replaced under load |
| 8. Flat usage | Held | Hosts with budgets of 128 and 256 MiB peaked at 84 and 207. In the harsh runs, the origin's last quarters took 67 to 74 MB, and it rested at 56 to 60 |

Two runs of the scripts failed through mistakes of their own, and passed with the same seeds once those were mended. One counted a clone's answers as its original's, and one warmed a host with a cache of 4 MiB.
No script used a real guest, so shared interrupts met only the stand-in.

### Inlets

Each storm had 220 real nodes on 8 cores, and 198 guests that read 1.5 GB of a new image. With boots of 27 s, the cores were 66 to 92% busy and no read was late. The slowest took 0.94 s with no fault. With 22 of the 40 inlets
paused, killed, paused along with an origin, or stopped, it took 1.70, 0.55, 0.91 and 0.62 s.

With a fifth of that think time the cores were saturated, which promise 4 excuses. **Inlets then made more reads late.** The last four rows ran in turn.

| Reads over 2 s | No fault | A tenth paused | Slowest, s |
|---|---|---|---|
| Inlets, beside the harsh runs; its other three storms had 0, 1 and 0 | 2 | 55 | 2.6 |
| 200 hosts, so no inlets | 0 | 0 | 1.8 |
| Built without inlets | 0 | 9 | 2.7 |
| Inlets | 109 | 28 | 3.3 |
| Built without inlets | 3 | 18 | 2.6 |
| Inlets | 268 | 60 | 3.4 |

## Tests that had been changed

**565061b's count of descriptors is as strict** as both earlier ones. It counts all that the last one did, and more. What the first one counted beyond that is at most 64 files for each limited disk while it is attached, which cannot grow.

**An origin's count can still fail with no leak.** Its medians by quarter ran from 41 to 69 in the harsh runs, and a second quarter of 41 would allow only 57. They are 12 to 23 packs, each open for 10 s, and 23 to 31 sockets, and both follow
the load. At rest the origin had 16 to 20 descriptors, and it never showed one of a deleted file. No run here failed so. Comparing counts at rest, before and after the load, would be steadier. *(Since changed: see [X39](bugs/X39-descriptor-count-follows-load.md).)*

**93ae3ba's excuse has good cause.** A disk that is full before an origin first serves from it has no room for a reserve, or for a removal. It is wider than it needs to be, since it excuses any command that blames any disk
while that lasts. It needs a wipe and a full disk to meet within a fraction of a second, so it hides little.
