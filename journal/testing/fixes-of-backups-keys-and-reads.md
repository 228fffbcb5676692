# Testing the fixes of backups, keys and reads

A model tester read the fixes that 0.6.0 makes to backups, `verify`, revocation, pulls, compaction, placing and the libvirt hook. It then
ran the real programs on one machine, beside 0.5.0's. It found six bugs, four of them caused by the fixes, and fixed all six.

## Finds

| ID | What | In 0.5.0 |
|---|---|---|
| [N1760](../bugs/N1760-full-small-racks-hold-no-whole-copy.md) | Small racks with full caches hold no whole copy between them. | No |
| [N1761](../bugs/N1761-host-with-own-subnet-is-a-rack.md) | Hosts with /32 addresses must each hold a whole image. | No |
| [N1762](../bugs/N1762-retry-deletes-killed-attempt.md) | A repeated backup deletes a killed attempt's last copy of a pack. | Yes |
| [N1763](../bugs/N1763-shut-out-member-counts-as-a-copy.md) | `revoke` counts the member that it shuts out as a copy. | Yes |
| [N1764](../bugs/N1764-hook-takes-data-disk-for-snapshot.md) | The hook takes a data disk for a snapshot. | No |
| [N1765](../bugs/N1765-new-key-file-ends-publish.md) | An origin's new key file ends publishes and commits. | No |

## Costs and gaps that remain

- With one of two origins paused, `export` and `run --standalone` took 2.1 to 2.2 s, where 0.5.0 took 0.2 to 0.3 s. Asking for
  revocations accounts for 1 s. The rest is probably the hold against `gc`.
- The backup of a stopped member exits 0 until the farm's next change. The copy is whole, but a quiet farm's nightly job stays green.
- While every member still runs 0.5.0, the new `backup` exits 75 unless it has `--unconfirmed`. One upgraded origin is enough.
- `backup --store` without `--key` exits 2 if the origin's settings have a wrong value, even with `--unconfirmed`.
- With the node stopped, the hook waits 15 s before it fails.

## What held

- 198 backups with `--reuse` and 847 runs of `verify` ran beside 171 publishes, half of them early, and revocations. `gc` ran beside 150
  of the backups. None failed, each had the last confirmed image, and both restores worked.
- Backups worked with one origin upgraded, with either origin paused, on a replaced origin with removed images in use, and with
  `--reuse` of 0.5.0's backup. A backup from the middle of an upgrade restored all three revocations, one of them made by 0.5.0.
- A backup passed beside a paused early publisher. After its restore, the same `publish` finished the image.
- Three hosts, one of them on 0.5.0, a standalone run and an export read that early image correctly through the pause.
- A job and an export read correctly through three changes of every label. A host whose key had expired took jobs within 4 s of its
  renewal, with one origin paused.
- Four guests rewrote and checked 130 MiB each, five times, on a host with 900 MiB. None was refused, and one was under 0.5.0.
- Under libvirt 9.0, a domain with a space in its name started, and its restore after `managedsave` was refused. The hook took five more odd names.

The fixes of N1615, N1627 to N1630, N1658, N1701, N1743, N1502, N1601, N1602, N1624 and X198 were read, and got no new experiment.

## Tests that the fixes changed

| Test | Verdict |
|---|---|
| `TestARevocationOutlastsRestartsAndRestores` | The old one asserted X129. The new one is stricter: it wants 75 with one copy, and then 0. |
| The history check's rule for `verify` | Sound. A `verify` that passes is now judged on what it copied. The rule would still excuse one that fails on an early image, which the end-to-end tests must catch. |
| The script of N1745 | Sound. The bug was in the runbook, and the script takes its step from there. |
| The test of N1743 | A Go test in place of a script that sleeps is reasonable. The two were not compared in detail. |
| `watchedBy` in `internal/platform/keys` | It only follows the new signature. |
| `inBubble` in `internal/disk/imagedisk` (N1500) | The old one relied on the collector to empty a pool. The assertions are the same. Two tests now use LZ4, and neither is about the codec. |
| `bugShows` in `test/known` | Stricter: a script that cannot be set up now fails in CI. It passes on the same evidence as before. |

No fix was faked. The manual had come to allow a publish to fail at any change of label, and N1765 takes that back.

## Leads

- Later releases of libvirt can revert to an external snapshot. One that has only the memory may resume a guest on a clean disk. 9.0 refuses it.
- A clock that is set back while a pipeline's key is due, and a backup during a rotation, were not tried.
