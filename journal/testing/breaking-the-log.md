# Breaking the log

A model that had not written the code read the origin, the catalogue and the council, and then aimed about 35 sequences at promises 3, 6 and 7, on real processes. Each ran once or twice.

## What broke

| Sequence | Result | Now |
|---|---|---|
| A lone store is copied. The copy is started three times, the original rolls a tag back, and the two are joined. | The copy won, and the rollback was undone without a word. Each start adds commands, and commands chose the winner. | Users' changes count first. `TestACopyOfALoneStoreThatHasOnlyBeenStartedUndoesNoChange` |
| Both copies are changed, or a member on an old disk goes on by `forget --force`, and no host has a receipt. | The loser's tag moves vanished without a word. | A member shows its own receipt when it takes another log, so the farm stops until `forget --lost-history`. `TestCopiesOfALoneStoreThatHaveBothChangedShowTheLoss` |
| A pair shrinks and grows again. The survivor returns on a backup from in between, with its peer down. | It gave an old tag and took a change, although `peers` listed the other. | Found and fixed in da2c02d meanwhile: a lone origin waits even for a forgotten peer. The cost: after a forced `forget`, a restart gives only names until the address leaves `peers`, or `forget --force` is repeated. |
| Two of three members die, and one is forgotten by force. | Every change exited 75 with "A is no member of the farm of origin A", until the other was forgotten too. | Fixed. `TestTheLastOfThreeMakesChangesOnceOneIsForgottenByForce` |
| A log of 20,000 names needs 8 s to reach a replaced origin. | It never arrived, and the pair made no change. | [Fixed](../bugs/X60-log-never-crosses-slow-link.md). |
| A newcomer does not list itself. | It said that it waited for a running origin, and advised `forget --force` of that. | It says to add its address. `TestANewcomerThatNobodyListsSaysSo` |
| All are restored. As the error advised, one member is then started on a newer copy, while the others run. | The newer log was overwritten, since the restored one had a higher term. The farm stayed stopped. | Only the advice is changed: stop all first. The new steps were run, and bring the tags back. |
| A forced `forget` in an upgrade, when the absent origin has a later move. | The move is dropped without a word. | [Fixed later](../bugs/X61-forced-upgrade-drops-later-tag.md). |
| A snapshot from an origin's lone days, with no `peers`, while its peer is down. | An old tag, for a host with no receipt. | [Open](../bugs/X62-backup-from-lone-days-answers-alone.md). |

A member keeps its own receipt only in memory. If it dies between taking the other log and proposing the loss, only hosts can show that loss.

## What held

- Upgrades from 0.4.0: with the second origin dead and forced out, with the first emptied, and with a backup from before the log in a pair or beside a peer that came later.
- Moving one origin, or both of a pair, to new addresses. A lone origin that gains an origin and a witness at once, or loses its witness and then moves.
- A running copy of a member at another address, which neither joins nor can force the others out.
- An origin on an earlier farm's store, whose tombstones removed nothing.
- Every member restored, with a host that has a receipt. A lone origin whose log is deleted.
- A full disk on one of three, and a read-only one on a lone origin, also while it grows.
- `forget --force` killed at three moments, with the origin killed next. A repeated `forget`.
- `publish --store` beside a witnessed farm, with a free name and a taken one.
- A frozen file system under one of three, one of two and a lone origin. Tags attached, and no refused change was made after the thaw.
- 60 publishes with INT or TERM after 25 to 320 ms. The 38 that exited 0 were bound, and the other 22 were not. None had an unknown outcome.
- 40 s of `gc --grace 0 --keep-last 1` in a loop, beside 89 publishes, attaches, and an origin killed every 5 s. All 74 disks read right, though the host's cache may have had their pieces.

## Loud, and left as it is

- With one origin emptied in mid-upgrade, tags are refused until the other is upgraded.
- Origins of 0.4.0 that never were peers stay two farms, and one must be emptied.
- `rm` on a lone origin whose disk is frozen exits 75 with a bare HTTP/2 stream error, which does not name the disk.
- A rebuild that misses the witness keeps the old names, with no pieces.
- `publish --store` into a witness's folder exits 75, and the witness then starts only on another folder.
- A name that was removed a moment before a lone origin stopped and lost its log came back after `forget --lost-history`, since its tombstone was not yet written.

## Not tried

A killed `commit`, and `gc` racing with `forget`, were only read, with no finding. The largest catalogue had 20,000 names.
