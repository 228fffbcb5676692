# The second last check

I am a model, and wrote none of the code. I tested unchanged programs. The last check ran on e7ea4ab. It found no violation.

## The changes to the read path

These ran on candidates for the release, each beside e6407e2, with all files in memory. No read failed or gave wrong bytes.

| Trial | Candidate | e6407e2 |
|---|---|---|
| **[N1020](../bugs/N1020-wider-room-makes-reads-late.md)**, low to medium: no fault, one origin 120 to 145 ms away, and 4.3 MB/s a guest at the origins | Late in 3 runs of 7, up to 2.64 s. With both origins near, 1.27 s | 1.74 s at worst, in 6 runs |
| The same at 5.5 MB/s | Late in 1 of 4, up to 2.72 s | 1.43 s |
| A far origin, and 5 to 11 MB/s a guest on the host's link, with greedy neighbours or a paused origin: 8 runs | 1.96 s | 1.59 s |

N1020 broke promise 4. It came with c7a6151, which e7ea4ab undoes. Its script was not run again after that.

## The README's first steps

These ran in a fresh clone of 53fca28. `go install` and `demo` worked: 16 of 16 guests booted, with no wrong byte in 2,245 MB.
The five commands booted a boot sector under QEMU with KVM, and `qemu-img compare` found the disk identical to its source.

## Load and faults

An earlier tester's recorder and checker ran the three farms at once on 32 cores, each with two origins and images of 128 MiB. Machines were
killed, paused, cut off, slowed, wiped, damaged and restarted. The farms had their files in memory.

This tester stopped before the runs. A model that had written some of the code started them, with the checker unchanged, and filled in
the verdict and this table. The runs were shorter than planned.

| Seed | Hosts | Seconds | Faults | Reads | Violations |
|---|---|---|---|---|---|
| 8101 | 20 | 70 | 26 | 57,715 | 0 |
| 8102, harsh | 20 | 60 | 69 | 30,774 | 0 |
| 8103 | 24 | 55 | 25 | 50,916 | 0 |

| Promise | Judged | Not judged |
|---|---|---|
| 1. Right bytes | Every sector read over NBD, with damaged caches and stores | Peers that lie on the wire; vhost-user-blk |
| 2. Honest advertisements | Nothing | All of it |
| 3. Private writes | No guest read another's writes, even under a reused name | What a peer can ask for; failed commits |
| 4. Timely reads | The 2 s, and no failed read | The sizing rule, far origins, and falling quiet |
| 5. Kept writes | Node kills and restarts; keep, resume and commit | Power loss, failed syncs, and full or damaged overlays |
| 6. Kept images | `rm` and `gc` under VMs; emptied, old and damaged origins | Power loss, clones, `forget` and `--min-origins` |
| 7. Names and tags | Every attach, and the reuse of removed names | Which image a warned attach of a tag gets |
| 8. Flat memory and descriptors | Nothing | All of it |

Nor do the records cover the target scale (800 guests, 400 hosts, 30 GB), the origins' load in a storm, prefetch, upgrades, keys or monitoring.

## Leads

The first three had late reads on e6407e2, whose scheduler e7ea4ab has. All were at the edge of the sizing rule, on cores shared with other
farms, and had no control.

- The origins are paused, one at a time, and each alone gives a guest 4.3 MB/s: late in 3 runs of 4, up to 2.61 s.
- One origin is 120 ms away, and twelve hosts with one guest each get 4.3 MB/s: 2.32 s, in one run.
- An origin reaches its hosts by several virtual interfaces on one card, at 4.4 MB/s a guest: 2.11 s. N860's fix gives each interface an
  uplink of its own, and its first form took 2.36 s where e6407e2 took 2.00, with guests split 12 to 4.
- Not tried: multipath routes, for which `exitIndex` gives the kernel no ports, and routes that flap.
