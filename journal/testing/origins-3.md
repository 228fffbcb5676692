# Origins, third pass

I am a model, and wrote none of the code. I tested 7483bd7 with real processes.

## Finds

Each was repeated, and has a control that passes. "Old" says whether 352526e has it.

| ID | Severity | Old | What happens | Cause |
|---|---|---|---|---|
| N1141 | Loses data under a running VM | Yes | The order of a `forget` is late. The host has come back and started a VM, and `gc` frees its image. | Only the command checks the host, which never hears of it. |
| N1140 | Loses a commit, after two faults | Not run | A disk fails at the last step of `commit --min-origins 1`, which reports 2 copies. Only one origin has the step. | It prints the count of the upload. |
| N1144 | Loses data, after a restore | Yes | A host comes while the only origin is backed up, after `hosts.json` and before `starts.json`. Or `hosts.json` is lost. `gc` frees that host's image. | `starts.json` does not say how many hosts there were. |
| N1142 | Loses data, after a restore | Yes | The same for a forgotten host that returns after the backup. | It adds no row, so `starts.json` is not written anew. |
| N1147 | Counts a damaged copy | Not run | An origin that catches up lists a release as held before it has read the pieces that it reuses, if that takes over 6 s. | `finishPublishes` overtakes N930's proof. |
| N1145 | Removes a tagged release | Yes | The only origin's `catalog.json` is lost. `verify` passes, and `gc --keep-last` frees the release. | An absent file counts as a new store's. |
| N1143 | Binds a torn image | Yes | One large write to a file is under way when `publish` starts. A device is rightly refused. | Only a write's start moves the times. |
| N1146 | Low | Yes | After N807's faults, `forget` of a host founds a new farm, and a used name takes other bytes. | `forget` does not call `awaitFarm`. |

## What held

- **N970, N701 and N703:** 94 random farms of two or three origins, with 232 emptied or restored stores, 86 cuts, 11 damaged `contacts.json`,
  15 `forget` and 152 successful `gc`. No image was freed under any of 148 hosts that were off. The same checker catches 352526e twice in a minute.
- **Power loss at the origins,** as a shutdown of ext4 (also with `data=writeback`) or XFS with no flush: 83 cuts under 210 publishes, 202 commits,
  306 `rm` and 303 `gc`. Nothing confirmed was lost, no removed name came back, 29 kept disks were whole, and no `forget` of an ID was needed.
- **An earlier tester's checker,** under 79 kills, pauses, cuts and emptied disks: 733 publishes and commits, 275 tags, 95 `rm`, 85 `gc` and 340 attaches.
- **A commit's last step under `--min-origins 1`:** with either origin killed, paused, frozen, read-only or on a dead disk, all 17 succeeded within 13 s
  and reached both origins afterwards. Only the count was wrong (N1140).
- **N700:** a publisher was paused for 16 s at 12 points, beside `rm` and `gc` of its base. It bound a whole image or nothing.
- **N810:** a killed `rm` and a killed `gc --keep-last` arrived late, and spared the image that had been tagged since.
- **N804:** 13 ways to a mounted or busy device were refused, among them partitions, stacked loop devices, other nodes and backing files.
- **N805:** nginx served pages in UTF-8 and UTF-16, plain and packed. Those that start in ASCII were refused.
- **N807:** `publish`, `untag` and `gc --keep-last` were refused. **N811:** `tag` was refused during a mend at 8 Mb/s.
- **N930** held on a fast disk. **N931:** after a `gc` that freed on one origin only, and damage to the other, `verify`, `images --check` and `gc` passed.
- For N628, N809 and N971 I ran their scripts, which pass. N1142 and N1144 came from reading N971's fix.

## The fixes

- **N1148,** a regression from the first fix of N1143: `publish` hung on a frozen file system. That fix also did nothing through a read-only mount. It was replaced.
- With the change "Read an image before finishing its publish", the scripts of N1140 to N1148 pass. So did 39 more power cuts, and 15 other faults.
  The first form of the fixes passed 52 cuts, 19 faults and 18 farms with lost origins.
- **N1149** (low) still showed there, twice: N1143 for a publisher that does not own the file. The kernel refuses it the lease, which counts as no writer.

## Leads

- A read-only loop device whose file is deleted is published while QEMU has that file open, or while another link to it is mounted. Seen once each.
- A page in UTF-32, or in UTF-16 with no mark and under six ASCII characters at its start, is published. Seen once each.
- By the code, a loss counts as watched after a cut of under 5 s, in which a new host may have come and gone.
- By the code, the only origin that could notice a loss may be retired or emptied before a firewall lets it call the replacement.
- By the code, `publish --store` takes an origin's "not found" for an unfinished commit, or its refusal of a tag, to mean that the name is free.
- Not tried: a registry, device-mapper over a loop device (this kernel has none), and N971 on NFS.
