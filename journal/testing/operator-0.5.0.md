# Testing the operator's tools in 0.5.0

The tester is a model. It ran the released program, unchanged, as separate processes on three cores. Each find has a script under its
ID, which showed the fault at least twice and passed once with the trigger left out. N1743's script ran once, after one sighting by
hand. The causes come from reading the code.

## Finds

| ID | Promise | Cause | For users |
|---|---|---|---|
| N1740 | I1, L17 | An origin has 16 leases. `startTransfer` takes one from each origin in the order of the addresses as spelled. | 32 or more publishes at once can deadlock, and block all later ones, if machines spell an origin's address differently. Use one spelling everywhere. |
| N1741 | O5, F4 | `run` keeps its disk for the commit, and `Node.Drain` counts no kept disk. | `drain --wait` returns, and `drain --leave` exits 1, while a job is still committing its disk. Wait until `vms` shows no clients before you stop the host. |
| N1742 | V9 | `originMetrics` alternates two families in one loop. | Once two images have booted, `promtool check metrics` refuses an origin's `/metrics`. The Prometheus server accepts it. |
| N1743 | K12, V10 | `Origin.dueKeys` looks only at daemons' keys. | `SwarmbootKeysDue` does not fire for the CI's or the jobs' key. Watch for the commands' warning. |
| N1744 | K2, I15 | `/pieces` is open only to origins and publishers. | A contributor cannot `publish --base`, although every key can read every image. Export the base, and use `--follow-backing`. |
| N1745 | K10, O10 | Members keep revocations in the store, which the runbook empties. | After a rebuild, revoked keys can publish and tag until an old host checks in. Copy `keys.json` into each empty store. X129 is related. |
| N1746 | U1, O1 | `backup` ignores `[origin] store`, which the packaged config file sets. | If you copy the store elsewhere and change that setting, `backup` copies the abandoned folder and says "checked". Give `--store`. |
| N1747 | I16, U4 | A backup's files have no access for the group. | After a restore, the group `swarmboot` cannot `publish --store`. Run `chmod -R g+rwX` on the store (not tried). |
| N1748 | K3, I1 | No lease is kept for publishers, and an idle one never ends. | Sixteen uploads that wait for their sources, even contributors', hold up every other publish. Download slow sources first. |

## Earlier leads

| ID | What was seen | Scripts |
|---|---|---|
| X189 | A publish to a full origin exits 1, and succeeds once there is room. A contributor's `publish --warm` publishes, and then exits 75 every time. TERM at a job's start never gave 1: it gave 143 in 45 runs and 75 in 15. `/readyz` passes on an immutable data folder, but jobs work there too, and it fails if `vms/` is immutable. | 2 |
| X194 | Both parts repeat. `images --check` passes a disputed tag, the upgrade deletes it, and `gc --keep-last` removes both of its images. So check `tags` before an upgrade. On a lone origin, `images --check` always exits 1. | 2 |
| X195 | It repeats. An origin whose clock is 30 days behind takes a publish, and `gc --older-than 2w --keep-last 0` removes it once the clock is right. The script shifts the date for that process alone, through its vDSO. | 1 |
| X196 | An origin that is killed between the stages later counts as a holder, although its copy is damaged (3 of 3 runs; it depends on timing). `images --check` repairs it. A returning origin copied none of the 23 MB that the other had of a dead early upload, which breaks no promise. The order of syncs in `Store.bind` was not tried. | 1 |
| X197 | `backup --reuse` calls a rotten pack checked, so run `verify` on such a backup. `verify` and `backup` write a lost record without its labels, which shows once the log is lost too. Known damage gives 75, as documented, and another file system gives 1 with a clear message. | 2 |
| X203 | After a restore, a disk on a later image makes `verify` exit 1 and point to `gc --dry-run`, which names no host. A program that keeps writing to a full origin takes `gc`'s reserve, and `gc` still exits 1 after that program has stopped. The witness's metrics are N1662, and were not tried. | 2 |
| X205 | Memory does grow. Over 5,251 tagged publishes in 38 minutes, with `gc --keep-last 5`, an origin's anonymous memory went from 11 MB to 21 at the 1,000th and 49 at the end. The witness's went from 8 to 18 and 33. Descriptors stayed level. Names are kept for ever, so this does not show a leak. | None |

## What held

- **The runbook's pipeline under faults.** In 7 minutes there were 39 kills and pauses of two origins and a witness, 65 releases, and
  1,560 failing jobs on three hosts, 24 at a time. Each job committed with a contributor's key, and every export matched a model.
  Beside them, 140 runs of `gc`, 47 chained backups, 94 runs of `verify` and 47 of `images --check` passed. Every failure was an exit
  of 75 or a kept disk, and a repeat then succeeded.
- **Many publishes.** With one spelling, 60 at once by a contributor passed, and so did 60 that moved one tag.
- **Contributors.** `--tag`, `--early` and a name outside the prefix exit 2.
- **A rotation.** `farm` listed a drained host that had missed a step, and warned of its own outdated key. 60 jobs and 40 tags passed
  during step 3.
- **The runbook.** Adding, replacing and retiring an origin, retiring a witness and rebuilding worked, apart from N1745.
- **Alerts,** with the packaged rules in Prometheus 2.42. Ten of the 14 fired on real faults. `OriginBehind` and `HostsSlow` were
  watched only until pending, `KeysDue` only as a metric, and `OriginDiskLow` not at all.
- **The amd64 package** builds and installs. A reinstall keeps the config file, and a purge leaves keys and data. systemd was not running.

## Leads, and what was not covered

- X205's slope is about 3 to 6 kB a name. At the limit of 250,000 names, that would be about 1 GB, where the manual allows 250 MB.
- A contributor's `publish --warm` uploads with the audience `Everyone`, so it may make every host fetch its pieces.
- Receipts are void once their signing key is revoked or rotated out. A restore at that moment may go unnoticed.
- A dead early publish makes `OriginBehind` pending, although no origin has the image to copy.
- Not covered: the units under systemd, an upgrade by package, QEMU across an upgrade, containers, arm64, and `warm` under faults.
