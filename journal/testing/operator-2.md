# The operator's tools, third pass

A model that wrote none of the code tested 7483bd7 as separate processes: the upgrade, the runbook, the first steps and the manual.

## Finds

Each was repeated, and has a control that passes, except N1160. "Old" says whether 352526e has it.

| ID | Severity | Old | What happens | Cause |
|---|---|---|---|---|
| N1163 | Stops jobs, with no fault | No | On Debian 12's kernel (6.1.0-61), `run` exits 1 with "a signal came before /proc/self/exe started": 14 times of 14 on one emulated processor, and 4 of 8 on two. The test machine's kernel never shows it. | `spawn` takes `PF_FORKNOEXEC` for the child's death, and there a live child can still have that flag. |
| N1162 | Loses the tags, after two faults and a restart | | While the other origin is dead, `images --check` does not write a damaged catalogue anew, against the runbook. | `CatchUp` returns first if a member is silent. |
| N1161 | Trivial | Yes | `vms --image NAME@DIGEST` lists nothing, and exits 0. | The text is neither parsed nor checked. |
| N1160 | A wrong check | | `packaging/check-upgrade` fails from 352526e. | It expected an old origin to refuse a new `publish`. It now expects that of `images --check`; the script was not run again. |

At 4e852a2 the scripts of N1163 and N1162 pass. The runbook now says to retire a dead origin before adding one, not to restart the survivor, and to give a machine that is off its
key. The changelog sends earlier releases through steps 1 to 3, and the monitoring page names the problems that keys cause.

## The upgrade

No guest had an I/O error, a wrong byte or a lost write.

- By the changelog's steps, with two origins and four hosts, one of them off. Two emulated Linux guests checked their own writes,
  over NBD and vhost-user-blk, in at least 120,000 requests. Eleven NBD clients made 211,000, five of them under the old `run`. Kept
  disks, some on removed images, were compared whole after `gc` and with empty caches. The refusals were those that steps 4 and 5 list.
- The same without the Linux guests: with KILL and no earlier `peers`, and with the hosts first.
- `packaging/check-upgrade` on emulated Debian machines with systemd: 3,619 writes and 7,238 reads, and three disks compared whole.
  Its last step, the first `run` of the new package, found N1163.
- 16 upgrades of a node under four heavy writers, three with `--overlay-limit`, each followed by a KILL: 219,516 requests.
- 15 jobs of the old `run` that passed, failed or were killed during or after the upgrade. Each disk was kept or deleted as its life says.
- Straight from efbb8a3 and from de13a33, with a guest on two hosts; a lone origin from 352526e and efbb8a3; two full origins; one
  origin dead; and an empty origin of either release beside one of the other.

At 4e852a2 the first of these, the 15 jobs and the upgrades of two origins from efbb8a3 and de13a33 ran again, and held.

## What else held

- Two runs of upgrade, rotation, replacement, addition and retirement in a row, under 469 jobs, 49 publishes and 80 commits. No job
  failed or got a stale tag, and no failed commit could be attached. Commands exited 75, or 1 until they named the added origin.
- With an origin killed or silent: the runbook's scripts, retiring it, rotation, drain, and `gc` on a full survivor.
- Restores by `tar`, `cp -al` and `cp -r`, of one origin, both and a lone one. A moved store, a copied one, a moved data folder, new
  addresses everywhere, a rebuild, a damaged catalogue, full origins and a full host.
- `demo` without root, the README's five commands with `qemu-img` as the guest, `--json` of 27 calls, and about 80 wrong or odd calls. Each metric that the alerts name exists.
- `variants` wrote 25 forms of the config file and 18 of a key. Each was read rightly, or refused as not TOML or not a key, or as empty.
- On the 6.1 kernel, with N1163 mended: jobs over a KILL of the node, `commit`, and publishes of a loop device and from tmpfs. So did the short
  tests of `nbd`, `vhostuser`, `clients`, `gate`, `link` and `cache`, and of `process` and `publish` without their slowest. Those of `node` ran
  out of time in the emulator, and one of `vfs` lacked `mkfs.ext4`.

The checkers have not been tried against a lying build. KVM could not run Linux here.

## Leads

- Only one other kernel was tried, and briefly. N1163 shows that CI's one kernel can hide a failure of plain use.
- After every origin is restored from a backup, `images` lists a name that was removed since, and the hosts refuse it.
- A backup that root copies into the packaged store's existing folder stops the origin, with "permission denied".
- Not tried: 1,008 disks through an upgrade, a reboot under systemd, and libvirt.
