# Testing the operator's tools before 0.6.0

The tester is a model. It ran the unchanged program, and that of 0.5.0, as separate processes on three cores. Each find has a script
and a file in `journal/bugs`. Each script showed the fault, and passed with the trigger left out.

## Finds

| ID | What happened |
|---|---|
| N2180 | After `untag`, `gc` removed the image that `tag --back` needed. |
| N2181 | `verify` filled a witness's folder with images, and the witness no longer started. |
| N2182 | `revoke` did not list a host that had been cut off since before the origins' start. |
| N2183 | `farm` said that tags were refused while they worked. |
| N2184 | `revoke --list` gave a restored origin's short list, and exited 0. |
| N2185 | `farm` passed a command's key that had missed step 3 of a rotation. |

## What held

- Ten random walks through the runbook, with 47 to 67 draws each: members were added, replaced, retired and restarted, and the farm was
  backed up and restored, also onto other members. Five began on 0.5.0, and four had the mark on backups. Each step was followed by a
  confirmed tag, a publish, `gc`, `verify`, and a comparison of a disk on a removed image.
- About 45 commands under each of six mixes of releases. Besides the refusals that the changelog lists, a new `backup` exits 75 while
  every member runs 0.5.0, and 0.5.0's commands refuse an upgraded store's folder.
- Two rolling upgrades under seven jobs, one by TERM with the hosts first, and one by KILL with the witness first. No guest had an error
  or a wrong byte. `run --commit` kept and refused the disk of a client that reconnects by itself, since the node cannot know that.
- A node that went back to 0.5.0 and forward again kept an attached and a kept disk.
- A rotation in 24 key changes, with a publish, two boots and a `gc` after each. A job's commit, a standalone run on a removed image and
  a waiting job outlasted it. A publish that spanned all three steps exited 75.
- Every daemon's key expired and was renewed with no restart. A rebuild kept the revocations, and refused an old backup.
- 42 ways of damaging a backup's files: whenever `verify` or `backup` passed, the restored origin had everything.
- An upgrade and `gc` on a full disk, for a lone origin and for three members.

## Leads

- `backup` excuses every image that is only bootable and has no record in its store, even if another origin has all of it. By the
  code, that needs a backup of an origin which is still copying the image. It was not tried.
- `SWARMBOOT_FORCE` sets `--force` for both `detach` and `forget`, as the help shows. Set for the first, it would make the second drop
  hosts that have VMs.
- By the code, a receipt that a revoked or rotated origin key has signed no longer shows a restore from a snapshot.
- An origin that is replaced from a backup of a lost history brings that backup's images into the farm, although the manual says that
  the operator repeats the publishes that they want.
- `gc --grace` refuses `7d`, which `--older-than` takes.
- Not covered: QEMU and `--file` across an upgrade, the packages, and wrong clocks.
