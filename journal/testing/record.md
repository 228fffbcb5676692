# The core before 0.7.0: a record under faults, confirmed names, and upgrades

The tester was a model that had written none of the changes. It ran the real programs on four cores of a crowded machine.
It found no lost data and no wrong byte.

## Finds

All three are fixed.

- **N2842.** If one of a pair died during `gc --keep-last`, the other refused every bare name, even the newest release's, until the first returned.
  0.6.0 gave such names with a warning. Two runs showed it before the fix, and two showed it gone. The survivor still refuses a name that
  has at least N later images, and it counts commits among them. [The rule's entry](../confirmed-names.md) says why.
- **N2841.** `farm` and the page said "Only names still boot" in just the state in which names no longer do. A restored farm also said that it refused only tags and changes.
- **N2840.** `--store me@nas:backups` was taken for a local folder, and so was the `--out` of `backup`. `nas:backups` still is, [by choice](../paths-are-no-addresses.md).

## The record

Each of ten hosts, two origins and a witness had its own network and device. Guests used NBD, vhost-user-blk and files, beside publishers, `gc`, commits
and operators who raced for one tag. The checker was that of [0.6.0](core-record-0.6.0.md), with today's rules added.

It was first given planted faults, and reported each kind: wrong bytes, lost writes, late reads, stale tags, a history that was not linearizable, lost images, returned
names, lost advertised pieces, wrong commits, unconfirmed names and a second writer beside a file. It also reported that second writer in 7247799c.

Seven runs of about two minutes, on builds up to ccfe27ee, had 390 faults. Two of them had no witness, one failed 40% of the hosts, and three were rolling upgrades
from 7247799c in a random order.

| Promise | Checked | Result |
|---|---|---|
| 1, 3 and 5: right bytes, private and kept writes | 534,144 reads beside 96,775 writes, and 387 commits compared | None wrong |
| 2: honest advertisements | 36,624 pieces after a power loss | None lost |
| 4: timely reads | Every read while the promise applied | The slowest took 1.28 s |
| 6: kept images | Each kept image, exported from each origin at the end | All whole |
| 7: fixed names and fresh tags | 4,816 operations on one tag, and over 100 requests for removed names by `export`, `inspect` and `warm` | Linearizable, and none given |

Three runs reported something, and an earlier one was stopped for mistakes in the checker.

- In two runs the checker was wrong, and was corrected. It did not expect `commit` to refuse a disk whose node had restarted under a client that is not known to wait.
  And its one process outlives a simulated power loss, so the node rightly gave no writable file beside it.
- In one upgrade, three `publish --warm` made no progress for 90 s while a host failed every few seconds. 0.6.0's record shows the same, and it remains a lead.

## Names

With only an origin up that had missed an `rm`, these all refused the name: `attach` (also with `--fresh`, `--wait` and as a further disk), `run`, a standalone run with
and without a cache, `export`, `warm`, `warm --farm`, `inspect`, `hosts --image`, `tag`, `publish --base` and `--parent`, the API, and the libvirt hook, which was called without libvirt.
`commit` was refused too. `stale-ok` in the config file worked for the hook, `export` and `warm`.

Bare names still booted from a lone origin whose disk was full or frozen, straight after `publish --store`, and from a pair on hard-linked stores with either origin killed or just restarted.
Six storms of three hosts passed: two with an origin killed, three with one paused, and one that began during a publish.
Two origins that lack `peers` no longer give a bare name once one is dead. The error says what to do.

## Upgrades

The split of the origin (acfd18d1) kept its count of locks, and its orders of start and shutdown. The reading covered the wiring and each part's constructor, and not every moved function.

In two half-upgraded farms, the commands of both releases did `publish --warm` and `--early`, `rm`, `gc`, `warm`, `commit`, `backup`, `verify`, `revoke` and `forget`.
`replace` works for a member of 0.7.0, and exits 75 for one of 0.6.0. A backup by 0.6.0 was restored under 0.7.0.
The changelog's steps held for a lone origin and a pair, while a tag moved. A job of 0.6.0, with `qemu-io` connected throughout, committed the right bytes afterwards.

If the witness still runs 0.5.0, so that the log has that release's rules, the first upgraded origin cannot catch up, and the second stops the farm.
Each says to upgrade the witness, and the farm works again once that is done. The changelog tells the operator to finish that upgrade first.

## The changed tests

The tests of names are as strict as before. Those that boot during an outage now ask for the old default, and several also require the refusal. Most lookups in
package `origin`'s tests ask for a stale answer, so the new default is tested mainly end to end.

One test of the origin had become weaker: nothing checked that rereadings take turns. `TestRereadingsTakeTurnsToWait` does, and fails without the lock.
The three deleted scripts of upgrades tested mechanisms that are gone. No test rolls a farm with a distant origin any more.

## Not tried

Promise 8 over a long run, a plain job's flushed writes after a power loss, keys under faults, a real guest's kernel, and a member's return to 0.6.0.
