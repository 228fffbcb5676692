# Testing the last fixes to the operator's tools, and the package's upgrade

The tester is a model. It ran the unchanged program, and that of 0.5.0, as separate processes on four cores. Each find is fixed, and has a
file in `journal/bugs`.

## Finds

| ID | What happened |
|---|---|
| N2480 | A revoked key could `forget` a host of a restored farm, and `gc` then freed the image of that host's disk. |
| N2481 | A registry's token that was cut short made `publish` exit 1. |
| N2482 | `publish` ignored TERM while a credential helper hung. |
| N2483 | `export`, `backup` and `publish` exited 1 on a full local disk. |
| N2484 | An error said twice that the outcome is unknown. |
| N2485 | A host that ran 0.5.0 during a restore refused the restored images after its upgrade. |
| N2486 | Since N2400's fix, a later part of some split qcow2 files was published. |

## What held

- **The package.** `packaging/check-upgrade` from 0.5.0 to e8ee8a85 passed in its one run, of 1,714 s. Its guests made 5,185 writes and 10,370 reads.
- **Booted guests.** Four Linux guests checked and wrote files on ext4 while `dpkg` replaced 0.5.0, each daemon was restarted in turn, and the
  node was killed. They ran under `attach`, `run`, `run --commit` and `--file`. None had an error, and the three disks that were kept or committed passed
  `e2fsck`. That ran without systemd. `test/formats` opened what each release had stored.
- **Registries.** docker-registry with a password over http and https, and with a token service: right, wrong, missing and damaged logins,
  helpers, an identity token, a busy token service, and a restart of the registry during a download.
- **N2341.** 25 backups and 70 checks beside 25 publishes of both releases, with `rm` and `gc`, gave no false alarm.
- **N2300.** Four restores in a row, from backups and a snapshot, with one host off for the first. Lost removals were undone, and others stayed.
- **X129.** Only the farm's key accepted the loss, also through 0.5.0's command.
- **X113.** Six kinds of early overlay, on rotten, sound and half-absent bases, with and without an origin of 0.5.0. No name was spent on a lost piece.
- **N2221.** At 2 Mb/s with a queue of 4 MB: an export, four publishes at once, an origin of 0.5.0, a far origin, and a TERM on a cut link.
- `images` rightly shows 0/2 after killed `--early` publishes. The upload had not ended, and the repeat sent the last 2.2 MB.

## Leads

- An earlier run of `check-upgrade` failed at its last publish. By the code, the origins' own entries had waited 8 s while every member
  answered. Attaches took up to 26 s in that run, so the machines were probably starved. It did not recur.
- One early overlay took 25 s just after an origin was emptied, beside the emulated machines. In 100 repeats of that case none took over 2 s.
- A publish exits 75 if a link with a queue of 4 MB falls from 20 to 2 Mb/s, since what is under way then takes over 7 s.
- An origin that copies images over such a link at 2 Mb/s loses touch with its peer until it has them, so a pair takes no change meanwhile.
- By the code, `backup` still excuses an early image between the end of its upload and its becoming safe, if only another origin has it. It warns by name.
- By the code, a full `TMPDIR` that only `qemu-img` meets still exits 1.
