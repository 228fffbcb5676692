# Testing the fleet's commands, keys, labels and backups

A tester who had written none of it took each promise in the manual, and tried to break it on real processes: two origins, often a witness, and up to four hosts on one machine.
The hosts had disks but no booted guests. No image was freed under a disk, no wrong image was attached, and no tag moved wrongly. Nine faults were found, and all are fixed.

## What broke, the worst first

| What a user did | What happened | The fix | Test |
|---|---|---|---|
| `revoke ci` with the new farm's key, during a rotation | It exited 0 with "revoked for good". The old farm's `ci` key then removed an image. | It exits 75 while a member trusts a farm that has not revoked the label. | `TestRevokeFailsWhileTheOtherFarmOfARotationHasTheLabel` |
| `backup` of an emptied origin that had yet to catch up, of a store with no log, or of one with a damaged `keys.json` | It exited 0 and said "checked", with no images, no tags or no revocations. A script that keeps only the last backup would have deleted the good one. | It exits 75. | `TestABackupThatCouldNotRestoreTheFarmFails` |
| `backup --out` inside the store, or `--reuse` with the store itself | It exited 0. The first goes with the store, and the second copied no pack. | Both exit 1. | The same |
| `publish --min-origins 1` while a revoked origin still ran | That origin was sent the image, and counted in "on 2 of 2 origins". Without the flag, the publish exited 1. | Origins tell a command which members' keys are revoked. | `TestAPublishSendsNothingToARevokedOrigin` |
| Let the origins' shared key expire | Every attach failed, even of a name that the host had just used. With the origins off it would have worked. | Such an origin counts as down. Commands now exit 75 there, and not 1. | `TestJobsStartWhileTheOriginsKeyHasExpired` |
| `revoke` an origin's key while that origin was down, or any key with `force = true` at the top of the config file | No refusal. In a farm with no witness, the first takes away the majority until there is a new key. | Members remember which keys have called as origins. `force` counts only under `[revoke]`. | `TestRevokeRefusesTheKeyOfAnOriginThatIsDown` |
| Ctrl-Z on `publish --store` | `gc` waited for it, as the manual admitted. | [X24](../bugs/X24-stalled-publish-starves-gc.md) | See there |
| `drain NAME --leave` twice, by host name | The repeat exited 1. By address it exited 0. | The origin remembers for five minutes, in memory, which host the name meant. | `TestALeaveByHostNameCanBeRepeated` |
| `forget --missing-for 30d` | Exit 2, though `gc --older-than` takes days | One type for both | `TestDepartedHostsHoldNothingBackUnlessTheirDisksMayExist` |

Most of them lie where two features meet: revocation and rotation, expiry and outages, backups and an emptied origin. Each feature's own tests had passed.

## What held

| Area | What was tried |
|---|---|
| `tag --if`, `--back` | 47 rounds of five rival `--if` moves and then five `--back`, each retried on exit 75, with an origin killed in each half. Each round had one winner and one undo. |
| Backups under load | 27 chained backups beside `publish --to`, `publish --store` and `gc --older-than 1s --grace 0`. Each was first run under a kill after 10 to 90 ms. Three were restored, one onto the other origin, and every image matched its source. |
| Damaged backups | An overwritten pack in the `--reuse` folder, missing packs, and a damaged or half missing log all failed the backup. So did a full disk, and nothing was left on it. |
| Upgrades | Backups of a 0.4.0 store, and of one halfway through its upgrade, restored with their tags. An old origin refused `--if`, `--back`, `--label` and `--older-than`, and did not just ignore them. |
| Ephemeral hosts | One was paused past its silence, and its disk held its image again when it returned. One lost the flag at a restart, and was then not forgotten. One stopped with a kept disk. Both origins were paused for longer than the silence. |
| Hosts that leave | Two copies of a data folder left while the original was paused with a disk. A new host took a departed one's address. A host left with the origins off. One rejoined with the origins off, and refused the images that had been freed meanwhile. |
| Rosters | Four rounds in which hosts stopped, died, paused and joined while one origin or both were killed. Each of the 11 to 14 hosts then counted the right number of members. |
| Outages | Hosts that had missed an `rm`, an `untag` and a `--back` while paused, killed, forgotten or departed, and had then checked in, obeyed all three with the origins off. An origin that lagged did not move a host's tag back. |
| Revocation | With an origin paused or off; with every member restored from an earlier backup, and one host to teach them; a wrong role; a label in the wrong case. Expired keys were renewed with no restart. |
| Bad input | An empty value for the new flags, as from an unset variable; commas, markup and a carriage return in labels; one label with two values; ages of centuries. |
| Files as users save them | 22 of 25 forms of a config file and 12 of 18 of a key file worked. The rest were no longer TOML or no longer a key's JSON, and exited 2 with the file's name. None was misread. |

## Seen, and left

- After a restore, a host that has heard of an image's removal refuses a tag that points at it again. It exits 75 and says why, until the tag is moved.
- A backup of an origin that lags exits 0 with that origin's moment, as the manual says. Nothing in the store shows that it lags.
- A command that only reads, such as `export`, learns no revocations.
- By the code, time in which the origins are paused, and not off, counts toward the silence of a host that was already missing. In the one trial, the host checked in before it was forgotten.
- On a farm whose daemons had only just started, the first `publish --warm` of 4 MB took 15 s, and the next ones about 1 s or less. The cause was not sought.
- `keygen --expires` with a time beyond the year 9999 fails in the certificate library's words.

## Not tried

Real network partitions (pauses stood in for them), clocks that jump, and thousands of hosts.
