# Testing the fixes to the read path

I am a model. I read the changes since 9d9d585 and tested febefed on real processes, then reran each find on 3c985b9. There were
20 minutes for runs, and up to three farms shared eight cores, so times are noisy. No read failed or gave wrong bytes.

## Finds

| ID | Trigger, and result on febefed | Control | Older builds | On 3c985b9 |
|---|---|---|---|---|
| N763, high | 100 hosts miss the same 16 MiB, and each origin has 8 Mb/s. The origins send it 2.07, 2.71 and 4.81 times. | No limit: 1.02 | 9d9d585: 1.11. 352526e did not end in 100 s. | 1.18, one run |
| N762, medium | Cold store, 4.7 MB/s a guest, a third of them reading in order. Late in 4 of 4 runs, up to 4.45 s. | Warm: 1.95 s | 352526e: 2.48 s | 1.62 s, one run |
| N761, medium | Cold store, and a backup on the origins' cards. Late in 3 of 3, up to 2.75 s. | Warm: 1.31 s | 9d9d585 and 352526e each failed 1 of 2. | 1.66 s, one run |
| N760, medium | The near origin is paused, the other is 120 ms away, and one host has 11 guests. A third or more of reads are late, up to 4.23 s, in 3 of 3. | Killed: 1.56 s | 352526e: 3.75 s | **Late in 2 of 4**, up to 3.14 s |

- N763 breaks "each piece leaves the origins about once". `hearsay` wanted a tenth of the farm as witnesses, which a host seldom has.
  Undoing that gave 1.04 and 1.06 copies, and turning `judgeRace` off gave 1.25. The simulator had not shown it.
- The others break promise 4. N762: the uplink ranked a link by prefetch that was back from the disk, so its demand came last.
- N761: such a piece counted twice as the origin's own traffic, which hid the backup. I tried its patch only together with N762's.
- N760: the distance was still that of the paused origin. It is only narrowed, and I do not know what is left. The control passed
  twice more. With the near origin at 2 Mb/s, one run took 4.05 s before the fix and one 3.15 s after.
- The scripts put the store on overlayfs to make it cold. N762 also showed in 3 of 3 runs with its pages dropped instead.
  One of four warm runs of that load was late too (3.31 s, with the hosts' caches on a busy disk), and I did not explain it.

## What held, one run each

| Case | Reads, none late | Worst, s | Origins' bytes for each byte wanted |
|---|---|---|---|
| N542 over real TCP (a delaying tunnel, MTU 9000): both origins at 120 ms | 2,048 | 1.24 | 1.00 |
| The same with one origin near | 1,843 | 1.64 | 1.03 |
| N601 with a warm store, and a backup that starts later | 4,096 | 1.34 | 1.17 |
| 20 hosts: an origin paused, then the other killed; hosts crawling, cut off and paused | 1,152 | 0.60 | 1.07 |
| 12 hosts, one rack at 50 ms, origins at 60 ms; a host and an origin paused | 935 | 1.04 | 1.14 |

## Second reading of changed tests

The 15 scenarios below that I ran with `-switch-off` each fail without their rule. That is all but the large farm's.

- As strict, and the design changed (the other origin is asked first): `origin-at-the-deadline`, `one-deadline-for-a-read`, `late-read`,
  `one-relay-tells-nothing-of-queues`, `distant-origins`, `no-guesses-when-late`, `deadlines-draw-on-it`. In `origin-must-answer` and
  `refusal-returns-the-deadline` the fault had to move to the origin that is now asked, or they would test nothing.
- `next-deadline` is stricter (800 ms for 1,250). The system was wrong, and `later-deadlines-double` keeps the old rule.
- `distance-widens-the-room` is as exact, but records less room at 250 ms (20 pieces for 32). That is a change of design.
- Only the off lines changed in `own-queue`, `relays-tell-of-queues` and `own-queue-is-no-excuse`.
- `relays-tell-of-queues-in-a-large-farm` is a right replacement: the old scenario asserted N763's cause. But two failed relays of one
  row can again put off a deadline. The simulator's crawling rack still passes; N405's real script was not rerun.
- As strict, by reading: the helpers in `uplink_test.go`, `sizing_test.go`, `parts_test.go` and `stalled_test.go`. N428's script is stricter.
- `TestAStalledPublishHoldsUpNothing` is stricter on `gc`, which must now end and free an image during the stall. It no longer checks
  that a waiting `gc` names its publish or lets another pass, which X24 still needs. It does not read the stalled image back, nor did the old one.

## Leads I had no time for

- `rivals` carries its excess over without limit. Pieces sent to a node on the origin's own machine should build that up, as in N761.
- An origin that sends on two cards restarts its count at each change of card, and may miss others' traffic.
- Fetching ahead skips what the cache claims to have, so a crowded host with a deleted or hung cache may read in parts again.
- Copies in farms of over 100 hosts, or with small racks; N600 with hosts that die one after another. N420's turns and N541 were only read.
