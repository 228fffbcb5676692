# A second reading of the manual, and of seven small fixes

The tester was a model. It found no loss of data and no wrong answer.

## The manual beside 0.6.0's

It compared the README and the pages on promises, hosts, origins, publishing and the runbook with their text at 7247799c. Each of the old
README's 22 rows is either a stated limit now, or belongs to a design that was changed. These statements had drifted:

| Page | What the rewrite did | Now |
|---|---|---|
| Origins | It asked for a restore as soon as two members had lost their stores. One up-to-date origin is enough | Put back. On a real farm, an emptied origin and an emptied witness caught up together with no command |
| Promise 7 | It kept "the farm refuses once a host that knows better calls" only for some losses, and not after `forget --force` | Put back for every loss |
| Promise 7 | It narrowed the limit of an origin's snapshot to one from before its first peer | The limit covers any time without `peers`, and the protection only an origin that never had one |
| Promise 7 | It dropped the advice to use `backup` in place of snapshots | Put back |
| Promise 4 | "Falls quiet" became "traffic stops", but idle members still exchange packets | Put back |
| Promise 4, README | Neither said that booting with no origin now needs a digest or `--stale-ok` | Both say so |
| Publishing | It no longer said that reads fail if a broken `--early` upload is not repeated | Put back |

Five more passages were reworded because the tester could not follow them. The README no longer says that the slowest machines were left
out of its figures, and rightly: the row that this applied to has been replaced.

## What held on real processes

- **The README's commands:** the clone, the install, the demo, and the five commands, with QEMU booting a boot sector without KVM. On a
  machine with only a loopback address, `node` refuses to start and names the flags that it needs.
- **The runbook's "Rebuild a farm",** with a used name given to other bytes afterwards.
- **N2628.** 18 files of one archive, with five packers or none and three extensions, gave the digest of the disk inside. So did a zip and
  a box that was packed twice. Six bare disks that were named `.box`, and a box that was cut short, were refused.
- **N2630.** With two silent peers, the page suggested `OTHER_ORIGINS`. Once they were up, it listed the origins and not the witness.
- **N2631.** In Chromium, names took one line at 1,024 pixels and two at 1,200.
- **N2632.** After an origin and the witness were killed, 0 of 300 samples of the page had "work" beside "no majority". With 0.6.0, 75 of
  300 did. For 24 to 31 samples of each run's 100, the page now says only that there is no majority, and not yet what is refused.
- **N2633 and N2635.** A node that was paused for 15 s was missing for "15s". Its three guests were counted apart, and stayed out of the median.
- **N2634.** A witness's page said "ok" in all 50 samples after an origin was killed.

The fixes' tests were tried with six parts of the fixes taken out, one at a time: N2630, N2631, both halves of N2632, N2633 and N2634.
The matching test failed each time. The browser's test of a thousand hosts no longer sees "cut short", but two other browser tests do.

## Not tried

The README's two test commands, a guest with an operating system, and the runbook's steps for adding, replacing and retiring members.
The promises' statements about snapshots were compared as text only.
