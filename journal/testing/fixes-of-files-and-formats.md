# Testing the fixes of files and formats

A model read the fixes since 0.5.0 to disks as files and to `publish`'s source formats, and tried to break them with the real programs on Linux 7.3.

## Finds

Each has a script, and a file in [bugs](../bugs).

| ID | What went wrong | In 0.5.0 | State |
|---|---|---|---|
| N1840 | `--file` failed against a node of 0.5.0. | No | Fixed |
| N1841 | A replaced file server forgot `chown` and `chmod`. | It loses the file | Fixed |
| N1842 | TERM or a crash of the file server lost the guest's file. | Yes | Fixed |
| N1844 | An OVA's changes were published as a whole disk if its description was not in UTF-8. | Yes | Fixed |
| N1845 | Archives with a link to their own folder, and three spellings of a manifest, were refused. | No | Fixed |
| N1846 | After the file server was replaced, a second writer could take the disk through its socket. | It loses the file | Fixed, but for the moment of the change |
| N1847 | `sendfile` from a file that stays open misses writes through the socket. Use `read`, or write through the file. | Yes | Open |

`losetup`, then `mkfs` on the file itself, and then `mount` of the loop device worked in 0.5.0, and now fails. That follows from the rule of one writer,
so the changelog has the step.

## What held

- Two jobs checked each read of eight writing threads, while KILL was sent to their server 25 times each. Both were committed, and exported the right bytes.
  A job whose holder was killed was committed too.
- ext4 on a loop device passed `e2fsck` after five kills. QEMU's native AIO outlasted two. A file outlasted a kill beside a paused node, and one before a node's restart.
- Loop devices and a mapping's write-back waited for a paused node. `mkfs`, `mount`, `e2fsck`, `debugfs`, `sfdisk` and `qemu-img` worked back to back.
- 0.5.0's server kept two open files through the node's upgrade, and a node of 0.5.0 opened a record with `file`.
- 13 forms of GNU tar and 16 of QEMU's VMDK, VHD, VHDX and VDI gave the right bytes, as under 0.5.0.
- `--base` took raw, qcow2, VMDK and VDI backing files, a size of no whole sectors, and a recorded digest.

## Tests that the fixes replaced

| Test | Verdict |
|---|---|
| The script of N1506 | Sound. A second open for writing is now refused, and the new script still fails on 0.5.0. |
| The script of N1720 | Sound. It only adds to the set-up, and still fails on 0.5.0. |
| The script of N1727, `TestAJobWhoseFilesServerDiesIsNotCommitted` | As strict. Both processes must now die for the file to be lost. |
| `TestAFileOutlivesRestartsAndEndsWithItsDisk` | The old one relied on a second writer. The new one no longer punches its hole beside an open guest, which is now refused. |
| `diskpath/file_test.go`, `clients/pass_test.go`, the history's plant | They follow new signatures, and assert as much. |
| `TestADisksLifeFollowsTheModel` | The old one came back to a random disk, against the node's rule. The model and its checks are unchanged. |
| The tests and scripts with `--base` | The old ones relied on the unproven base that was the bug. They keep their checks, and X104's control is stricter. |
| `TestAWrongBaseIsRefused`, `TestAnArtifactsDiskIsItsLayer` | The same refusals, in new words. |
| The tests of overlays that are not named `.qcow2` | They now state the format, which X18's fix requires, and keep their checks. |

No fix is faked, and no promise became weaker. `--base` and `mmap` ask more of users than before, and the changelog says so.

## Leads

- Writers outside the file server's PID namespace all count as one, so two of them are not kept apart. This is from reading.
- `--base` refuses a backing file that is at hand but has itself been rebased onto a digest. Each overlay of such a chain must record its own digest.
- Not tried: kernels before 6.9, mounts through `fusermount3`, a guest with both `{file}` and `{drive}`, registries, resumed downloads, encrypted or cut images,
  wide error pages, and files from VMware, VirtualBox or Hyper-V themselves.
