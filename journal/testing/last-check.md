# The last check

A model that had not written the code tested 27c277b, whose code is that of 3c985b9, on unchanged programs. It found no violation.

## The README's first steps

These ran at eba83c0, before the fixes N760 to N763, in a fresh clone.

- `go install` and `demo` worked: 16 of 16 guests booted, with no wrong byte in 2,245 MB and no read over 2 s.
- The five commands booted a boot sector under QEMU with KVM, and `qemu-img compare` found the disk identical to its source.
- On a machine with only loopback, the README's `node` command exits and asks for `--listen` or `--advertise`. It worked with
  `--listen`, and as written once the machine had an address. A `publish` started before the origin listened exited 75.

## Load and faults

An earlier tester's recorder and checker ran once for each row, with two origins and images of 128 MiB, on a shared machine.

| Run | Seed | Cores | Reads | Writes | Faults | Violations | Reads over 2 s, all outside promise 4 |
|---|---|---|---|---|---|---|---|
| 20 hosts, 150 s | 7801 | 8 | 115,726 | 11,503 | 45 | 0 | 104 |
| 20 hosts, 120 s, up to 40% of hosts and both origins failed | 7802 | 8 | 53,124 | 5,219 | 146 | 0 | 609 |
| 30 hosts, 80 s, mostly cuts, pauses and slow links | 7803 | 16 | 87,033 | 8,463 | 32 | 0 | 232 |

No promised read took over 1.2 s, and no read failed. The second run says little about the deadline, since too many hosts had failed.
A second script confirmed that the first run's 104 late reads were all on hosts with a fault of their own.
In that run `gc` exited 1 three times, on a store that the test had damaged. Both stores passed `verify` at the end of every run.

## What the records cover

| Promise | Judged | Not judged |
|---|---|---|
| 1. Right bytes | Every sector read over NBD, with damaged caches and stores | Peers that lie on the wire; vhost-user-blk |
| 2. Honest advertisements | Nothing | All of it |
| 3. Private writes | No guest read another's writes, even under a reused name | What a peer can ask for |
| 4. Timely reads | The 2 s, and no failed read | The sizing rule, far origins, and falling quiet |
| 5. Kept writes | Node kills and restarts; keep, resume and commit | Power loss, failed syncs, and full or damaged overlays |
| 6. Kept images | `rm` and `gc` under VMs; emptied, old and damaged origins | Power loss, clones, `forget` and `--min-origins` |
| 7. Names and tags | Every attach, and the reuse of removed names | Which image a warned attach of a tag gets |
| 8. Flat memory and descriptors | Nothing | All of it |

Nor do they cover the target scale (800 guests, 400 hosts, 30 GB), the origins' load in a storm, prefetch, speed, upgrades, keys or
monitoring. No run aimed at the triggers of N760 to N763, and there was no time to read the code for new ways to break it.
