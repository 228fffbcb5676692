# The fixes to origins and to publish's sources

A model tested these on real processes, at ed199b5 and then 9f340c5: `gc` beside uploads (X24), lost origins (N620, N621, N624, N625,
N627), tags (N622, N626) and sources (N453, N663, N664, N667).

## Finds

Each has a control that passes, and 352526e has each too. N700 to N703 were shown at ed199b5, and N704 at 9f340c5.

| ID | Severity | What happens | Cause | Runs |
|---|---|---|---|---|
| N701 | Loses data, after two faults | A's `contacts.json` rots, B dies, and A goes on alone. `gc` frees a kept disk's image. | `readContacts` makes up for a damaged file only with the present `--peers`. | 4 of 4 |
| N703 | Loses data, after three faults | Of three origins, A missed a name and C is cut off. `forget B --origins A` exits 0, and `gc` later frees a kept disk's image. | `ForgetOrigin` meets nobody, so its row covers only A's names. C adds nothing for a forgotten member. | 3 of 3 |
| N700 | Low | A publisher stalls while its bind waits for `gc`, and the elder image is freed. It then binds a name that lacks pieces, and exits 75 saying that the origins will complete it. | The repeated bind names no lease and checks no piece. The wait for `gc` makes the window wide. | 4 of 4, once the script's timing was mended |
| N702 | Low | A loop-mounted file is published after `ln` and `rm`, without its newest file. | `refuseLoopWriters` skips a path that ends in ` (deleted)`. | 3 of 3 |
| N704 | Low | A whole disk is published without a finished write to its partition, if an idle process has the partition open or the disk mapped. | `forgetCached` syncs no partition, and cannot drop mapped pages. | 5 of 5 |

## What held

- `gc` beside killed publishers: 1,170 collections, 169 publishes and 32 commits.
- `gc` beside publishers of both releases, with 1 to 3 origins, 57 restarts and 10 pauses: 862 collections, 327 publishes, 48 commits and
  375 comparisons through a tag. All 9 names that a failed publish left became whole.
- A `gc` slowed to over 100 s: two publishes and a commit waited for it, and were whole. `tag` and `attach` did not wait.
- A full tmpfs and a full ext4 beside three publishers: all 91 `gc` and 112 `rm` exited 0.
- 22 outages in which one origin served alone, 20 of them ending in its loss: all 280 readings of kept disks were right.
- 100 `tag` commands at once all exited 0, in 6.0 s against 352526e's 5.5 s.
- 42 ordinary inputs on a disk, tmpfs and overlayfs gave one digest: raw, qcow2, backing chains, packed files and loop devices.
- Nine earlier cases of URLs, packed files, backing files and stalled publishes exited 0.

## Changed tests

Up to ed199b5, each is as strict as before. `parts_test.go` follows a new signature, `input_test.go` and `repair_test.go` only add checks,
and `TestAPublisherOfAnEarlierReleaseKeepsGCAway` keeps both of its assertions.

## Only read, and leads

N622, N623, N626's late order, N628 and N665 were read, and their faults were not made again.

- A contact holds one suspect. An added origin that calls first may hide a replacement that is out of reach.
- A retired origin that keeps calling from an old disk may make a member's reboot look like a loss.
- The row for unknown hosts does not cover an image that only the lost origin had, and that is published again.
- The census counts nothing while it mends, so `tag` may take an image that was damaged meanwhile.
- A host's loop device is missed in a container where its path leads to another file.
