# Testing the fixes of leases, turns and copied folders

The tester was a model. It read the fixes of X102, X115, X172, N2172, N2320 and N2321, and ran real processes on three cores, from e8ee8a85 to a4221581.
It also fixed most of its finds, so no other tester has tried the fixes of N2460, N2461 and N2464.

## Finds

| ID | Kind | What happened | State |
|---|---|---|---|
| [N2460](../bugs/N2460-second-file-keeps-old-pages.md) | Wrong answer | A mapping of a disk's second file kept old bytes | Fixed |
| [N2464](../bugs/N2464-new-server-takes-guest-past-the-fence.md) | Wrong answer | A killed server's successor gave a live guest an older copy | Fixed |
| [N2461](../bugs/N2461-idle-file-is-fenced-for-ever.md) | Hang | An idle file never worked again after a copy and the loss of `/dev/shm` | Fixed |
| [N2463](../bugs/N2463-write-waits-beside-new-openers.md) | Hang | A write missed its recall beside new openers | Fixed |
| [N2462](../bugs/N2462-server-that-cannot-read-its-file.md) | Hang | Writes wait for a mapped file that its server may not read | Open |

## What held

- Writers took turns through the socket, `pwrite`, asynchronous direct writes and a mapping. Four readers used mappings, `sendfile` and `pread`, and
  checked each read against the last write that had returned. Nine runs had about 50,000 writes, 22 million reads and 124 kills, stops or pauses of the
  node, the server or the holder. No read was old, and no writer was refused.
- 204 jobs with `--file` and `--commit` ran under 87 such kills and restarts. All passed, each image was right, and no mount or process stayed.
- Three upgrades from 0.5.0, with two more restarts each: a QEMU client, files of both releases and jobs of both went on, and lost nothing.
- A QEMU guest on vhost-user-blk made 911 writes beside a mapping, over two restarts of the node. None of 7,854 reads was old.
- A live guest kept its sound disk over 18 restarts with a whole copy, a changed folder or no `/dev/shm`, and 6 new mountings of XFS, btrfs and ext4.
- A user who is not root attached, mapped, shared, kept, resumed, committed and detached files, and ran jobs with and without a node, which
  was another user's. As in the end-to-end tests, a private mount namespace had a `/dev/fuse` with udev's usual mode.
- An ext4 on a loop device took turns with the socket four times while a reader stayed, and passed `e2fsck`.
- libvirt restored a saved guest with further disks under 11 different config files. Ten malformed or foreign IDs detached nothing.

## Leads

- Under a `umask` that takes away the owner's right to write, `--file` fails without root, and leaves a mount point that it no longer recognises.
- From the code alone: a handle that was open for writing while a socket's client wrote is barred only until its server is replaced.
- From the code alone: another process's open for reading and writing makes the kernel write back a first mapping's stores, which are then refused.
- A lease's file stays in the VM's folder after `detach --keep --force` under a mapping. It held up no write.
- Not tried: older kernels, a full data folder under a mapping, `hidepid`, and an upgrade under vhost-user-blk or libvirt.
