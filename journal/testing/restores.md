# Copied logs and votes that move

The tester was a model that had not written [copied logs](../copied-logs.md) or [seats' holders](../seats-have-holders.md). It had about forty minutes, on a crowded machine.

## Finds

| ID | What happened | Outcome |
|---|---|---|
| [N2800](../bugs/N2800-copy-written-back-after-revocation.md) | A copy that was written back in place undid a revocation, unnoticed | Fixed |
| N2801 | A pair's store that was stopped and copied to another machine needed `replace` | Fixed: [a holder that stops resigns](../seats-have-holders.md#a-holder-that-stops-resigns) |
| [N2802](../bugs/N2802-emptied-majority-takes-stale-log.md) | Two emptied members took the log of one that had been away, and confirmed its old tag | Left as a stated limit, since the fix contradicted an earlier test. [Fixed later](emptied-majority.md) |
| N2803 | A lookup that ran out of time beside a silent origin dropped the other origin's reason. `TestOnlyOneSideOfAPartitionBindsAName` failed by that in two of nine runs under load | Fixed |
| N2804 | A lone origin that has only had `publish --store` gives no receipts in the first 1.5 s of a run. If no run was longer, and it goes back to a snapshot, a name that a host has heard can get other bytes | A stated limit, and as in 0.6.0. A `cp` is noticed, and so is a snapshot once a run has lasted 2 s |

Holding back N2804's announcements would close most of that window. It was not tried, since a farm with no ID announces for other reasons too.

## What held

- A lone origin on ext4, XFS, Btrfs and overlayfs needed no operator after each of these: a copy of the mounted device as at a power cut, `chown -R` with `chmod -R`, a remount,
  `publish --store`, `verify` and `backup` beside it, the first two while it was stopped, and eight kills during a run of tag moves.
- The tester's best guess was wrong. It remembered that Btrfs once lost times of birth when it replayed its log, which would make a store a copy after a power cut. Four such
  cuts each under Debian's 6.1.0-61 and 6.12.124 lost none. Older kernels were not tried.
- A pair whose ext4 disks were full gave its tag after both members came back with another boot ID, both after a kill and after a clean stop. A disk that takes no write at all was not tried.
- Three members were restored onto new machines by the manual's steps, which is now `restores/three-members-onto-new-machines`. `replace` with one address at a time works too, but the first exits 75 and names the others.
- A clone behind a cut gives the old tag, as the promise says. `log/clone-behind-cut-gives-old-tag` now shows it.
- With N2800 and N2801 fixed, 132 scripts of the log, restores, upgrades, keys, backups and names ended with `right`, and none failed. `TestARollingUpgradeUnderGuests`,
  `TestMovedStoresAndVotes` and one run of `TestPromisesHoldUnderFaults` passed.

## The changed tests

| Test | Judgement |
|---|---|
| `log/killed-member-remembers-loss` | Weaker. Its tries ran on `cp` of both stores, which now carry a backup's mark, so no tag could have been given. They run on disguised copies again |
| `log/replaced-origin-beside-dead-witness-confirms-no-old-tag` | Weaker. The witness no longer returned beside the replacement, as it did in N2606's first script. It does again |
| That script and `log/replaced-origin-behind-cut-confirms-no-old-tag` | Both stopped looking at the first refusal, and so would have missed a vote that moves after the usual 5 s. They now try for 12 s more |
| `restores/joined-copies-lose-no-change` | As strict as X108's first script |
| The other scripts in which `snapshot` took the place of `cp -a` | Only their copying lines were read. None restores a copy that is now noticed by mistake |

## Not tried, or left as it was

- Hosts with narrower keys dial a restored origin about six times a second each. That was neither measured on many hosts nor changed.
- A revoked origin's key can join the log of a restored farm. Promise 7 now says so.
- Real containers, `rsync` itself, NFS, and a restore in the middle of a rolling upgrade.
