# The operator's tools, second pass

A model tested e6407e2 on real processes: lost and replaced origins, `commit`, `tag`, `rm`, `gc`, publish's sources, the runbook and the upgrade.

## Finds

Each was repeated, and has a control that passes. "Old" says whether 352526e has it.

| ID | Severity | Old | What happens | Cause |
|---|---|---|---|---|
| N800 | Loses a confirmed commit, after two faults | No | B dies in a commit's last step. It exits 0, "on 2 of 2 origins". A loses its disk, and the name is "not found" for good. | `finishCommit` succeeds with the change on one origin. |
| N803 | Loses data, after three faults | Yes; 0c65b7f has not | A retired or half-added origin keeps calling, and N621 is back: `gc` frees a kept disk's image. | A contact holds one suspect, and the wrong one clears it. |
| N802 | Loses data, after three faults | Yes | A forgotten origin returns while the other is off, serves a new host, and loses its disk. `gc` frees that host's image. | `allowForLoss` passes over a forgotten member. |
| N814 | Loses data, after three faults | Not run; new in a8fc774 | The survivor cannot call a replacement. A `gc` that fails marks a name `freed`, and a later one frees it under a kept disk. | The mark is made before the loss is judged. |
| N812 | Loses data, after four faults | Yes; 0c65b7f has not | After N621's faults the survivor loses its disk before any command, and `gc` frees the image. | The verdict on a suspect waits for a command. |
| N813 | Loses data, after three faults | Yes | With `contacts.json` missing, the other origin's loss goes unnoticed. | Only a damaged file makes a row. |
| N808 | Stops publishes for a day | Yes | An origin fills up while it copies an image. `rm` and `gc` free none of the copy. | With no record, the pieces count as an upload. |
| N806 | Stops a guest | No | After a kill of the node and a clean new mounting, a guest that had flushed everything loses its disk. | N290's fix does not ask what was flushed. |
| N801 | Low | In part | A commit exits non-zero and is shared: one origin dies in the last step, or the result cannot be printed. | The step comes before the exit code. |
| N810 | Low | Yes | A killed `rm`'s order arrives late, and removes an image that was tagged or published again since. | Only a tag's order says what it replaces. |
| N807 | Low | Yes | An empty origin with only its own address in `--peers` binds a used name, though a host that knows the other origin calls it. | Hosts are heeded only with no `--peers`. |
| N804 | Low | Yes | A device is published while it is mounted through a loop device on its partition, its whole disk or its deleted file. | Only the one node is compared. |
| N809 | Low | Yes | With a wrong key or another farm's store on one origin, `tags` exits 1, and the rollback script stops. | That origin's verdict becomes the command's. |
| N811 | Low | Yes | During a slow mend, `tag` accepts an image that no origin has. | The census counts nothing while it mends. |
| N805 | Trivial | Yes | A UTF-16 page with no byte order mark is published. | It is not taken for text. |

## The promises' wording against 352526e

| Promise | Weaker? |
|---|---|
| 3 | Yes. It now excepts a commit that is killed, loses every origin or cannot print. N801 shows the last, and a case beyond the exception. |
| 5 | Yes, in one case: a whole disk may be refused after a new mounting (N806). The rest is stronger. |
| 6 | No. N800, N802, N803, N812 and N813 break the present wording. |
| 7 | Yes. "No `--peers`" became "no other origin in `--peers`". N807 breaks both wordings. |

## What held

- Random days of an operator: 12 runs and 1,812 steps, with 118 replacements, 90 outages, 41 additions, 29 retirements, 162 `gc` and 23 upgrades of a daemon from 352526e. Nothing was lost.
- Commands under kills, pauses, cuts and emptied disks: 4 runs with 97 faults, 550 publishes and commits, 222 tags, 86 `rm`, 99 `gc` and 397 attaches. No answer was wrong.
- The rollback script, `publish` and `commit` with `--min-origins 1`, beside 11 faults on either origin: all 22 worked. Among the faults were a deleted, full or unmounted store, and damaged records, packs and catalogues.
- 48 publishes of loop devices gave the right bytes: odd sizes, both sector sizes, standard input and qcow2.
- A commit that was cut off could not be warmed, tagged or attached, even after one origin lost its catalogue and the other its disk.
- Four restarts of both origins beside a retired one that kept calling made no false loss.

Both load scripts are earlier testers', and the first was changed to follow this release's rules.

## The fixes

- At afc2f53, the script of N800 and the two forms of N801 that cannot print pass. Two more runs under 46 faults gave no wrong answer.
- With the change "Notice a lost or restored store by its list of starts", N802, N803 and N812 to N814 pass, once each. So did 82 random steps, and 50 rounds of restarts made no false loss. N807 and N809 to N811 still show there.

## Leads

- A direct write that is under way when a device's publish starts was not tried.
- N628, N700, N701 and N703 were only read.
- A suspended origin's clock stands still, so it may count a long gap as watched.
- A late order of `forget` or `gc --keep-last` is obeyed like N810's. `forget` checks for VMs only in the command.
- Long JSON text is published as a disk.
