# Several disks, paths and files

A model that had not written the code tested [several disks](../several-disks.md) (cb2ef1c), [paths, files and the libvirt hook](../disk-at-a-path.md)
(078ebea), and the fixes da2c02d, e8dc44e and 633ada0. It read the code, and then ran the real program as root, on one machine.

## Faults

a578ee6 fixes all of these. Each was seen on the real program, and has a test that fails without its fix.

| Fault | Cause | Fix |
|---|---|---|
| The libvirt hook deleted a kept disk | It ran `attach` and `detach` with the config file and the environment, so `fresh = true` applied | It turns `fresh`, `resume`, `discard`, `keep` and `force` off |
| `O_DSYNC` writes were answered unsynced: fio's 100 writes through libaio made 2 calls of `fdatasync` in the node, and now make 203 | If the file's first opener uses the page cache, the kernel sends no `fsync` after another's asynchronous direct write | Such a write has FUA |
| `run --commit` published a disk whose file's server was killed under the job, and left a dead mount | The node sees only a client that hangs up | `run` checks its files at the job's end, reports the trouble `lost`, and unmounts them |
| `--file` and `--socket` deleted a user's empty file. From a mount namespace that lacked the mount, `--file` took another VM's path and removed its file | Any empty file passed for a leftover mount point | A mount point has the sticky bit and names its socket |
| A job that never read its file failed, as `run rc -- stat {file}` did | The server has the socket among its arguments, so it passed for a guest on its way | The server is left out, and the file's path is looked for in its place |
| A job that left its file open passed, after an earlier `attach --file` | The server was older than the job, so it passed for an onlooker | The server's age no longer counts |
| `dd of={file}` wrote to another file if the path had a comma | The comma was doubled for QEMU | That case exits 2. In a list of options it is still doubled |
| After `attach --socket` on a VM with an idle file, opening the file hung | The fence kept the server out | That `attach` exits 2 |

A wrapper such as `timeout` has the value of `--file` among its arguments, and may start in the same tick as `run`, so such a process is not taken for a guest.
No test can force that tick. Fifteen runs under `timeout` passed.

## What held

- 3,000 random writes, zeroes and trims, a third of them at the start and a third at the end of a range, went to five disks: two of 64 TiB, an image of
  1,000,001 bytes, one of 4 MiB, and a blank one of 4,608 bytes. All matched a model, also after a kill of the node. The three small ones matched in their commits and files.
- `gc` spared the removed images of further disks, which then read correctly from an empty cache.
- After a host was forgotten and `gc` had freed a second disk's image, `--resume` was refused. It worked again once the same bytes were published.
- bd3661c's node refused such a VM, its plain `detach` left the folder, and the newer node then served every byte.
- `detach`, `--fresh` and a time to live spared a disk that was open or behind a loop device, also after a kill of the node. ext4 on that device passed `e2fsck`, and its file was whole.
- A write through the file outlasted a kill of the node and then of the server.
- Twenty rounds of `--fresh`, `--keep` and `--resume` at one path showed no stale page. Of four attaches that raced for a path, one won.
- Paths with spaces, commas, newlines, backslashes and invalid UTF-8 worked. Domain names with a space, `../` or `$(…)` exit 2.
- A lone origin on a backup from while its peer was forgotten gave no tag as confirmed until that peer was back, and then gave the newer one.
- A forced founding without the other origin of bd3661c began with lost history, and `forget --lost-history` ended that.
- An origin that was left alone by `forget --force` straight after its start took changes and ran `gc`.

## Not tried

Mounting without root, a real libvirt, a real restart of the host, and a power cut. The fence against an old QEMU was only read, beside its existing test.
A program that holds the file open through the page cache would not see what another process writes through the socket meanwhile; that follows from the code, and was not run.
