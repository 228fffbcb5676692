# Disks for pods that outlast every pod of ours

## The problem

A trial driver of 113 lines booted guests in `restricted` pods, and lost them at the first upgrade. With a socket mounted into the pod, the
guest hung once the node's pod restarted, since the mount kept the old inode. With a `--file`, the guest got I/O errors once the driver's
pod restarted, since the file's server lived in that pod's cgroup. `farm` showed no trouble for either.

## The writable disk

| Option | Why not, or why |
|---|---|
| Mount the socket itself | The trial: stale after a restart |
| The driver makes a new hard link after each restart of the node | A guest would need the driver to be up, and an upgrade restarts both |
| The driver relays the connection | A second process in each read's path, and vhost-user's descriptors would need relaying too |
| A pod that holds the listening sockets, as systemd does | A guest would reconnect at once and not after QEMU's back-off, but every writable disk would depend on a third pod |
| **The node keeps the sockets in a folder for each disk** | Chosen. The folder outlasts every process, and the node remakes the sockets in it anyway |

Only the trial's option was built; the others fell to the reasons above.

The trial suggested `attach --socket-dir PATH`. A path from the caller would have the node write wherever it is told, and the node's pod would
need the kubelet's folder. So the node chooses the folder, under a parent that only it can enter, and the driver mounts it. That also settles
ownership. CSI does not tell a driver the pod's user, and an attribute for it would be one more thing to get wrong. Behind the private parent, the sockets can
be open to everyone.

A writable disk as a file is not offered. Its holder and server would have to live in a pod that is never restarted, and unlike the holder below
they contain code that needs upgrades.

## Shared files

The node serves them, and they last while any process has their FUSE descriptor. The driver alone as the second holder survives either restart, but not an
upgrade that reaches both pods of a host at once, which two rolling DaemonSets do not rule out. Moving a process out of its pod's cgroup
would work, and would leave a process that Kubernetes cannot see or end. `maxSurge` covers upgrades, but not two pods that are deleted together.
So there is a third DaemonSet with the strategy `OnDelete`. It runs the driver's own loop over the records, and the two have no protocol between them,
since an old holder must work with every later driver. The price is half a second in which a new volume has only two holders.

## What a pod can touch

A plain folder as the volume would let a pod that runs as root fill the host's disk, or leave a link for the privileged driver to follow. So the volume is a
read-only tmpfs with read-only mounts below it. A bind mount that is remounted read-only stays writable in the kubelet's namespace, because a remount does not
propagate. `open_tree` and `mount_setattr` make it read-only before it is attached, which is why hosts need Linux 5.12.

The kubelet writes the pod's namespace over an author's attribute of that name, but only if the CSIDriver has `podInfoOnMount`. Without it an author could
claim any namespace. The driver therefore also wants the pod's UID, and looks for that in the target's path. An author cannot know it beforehand.

## Snapshots

A pod has no control socket, so `swarmboot run` cannot resume for it. `swarmboot-csi run` uses the same code with only the volume. Two things were missing.

- **Whether the disk is unwritten.** A container that restarts finds a written disk, and the saved memory would corrupt it. A marker that the wrapper
  writes in the pod would be lost with `/tmp`, and would not know of another container's writes. A marker from the node would have to be durable before the first
  write is answered. So the disk answers to a second NBD name for as long as it is unwritten, which needs no state.
- **Which drive is the snapshot's.** The resume knows its disk by the socket's last name, which is unique on a host, but is `disk.sock` in every volume. With two
  volumes, the memory could have started on the other's disk. The wrapper therefore gives QEMU a link with a name of its own.

The parts are mounted read-only, because pods of different teams share their pages. QEMU before 8.2 opens even private memory for writing, so it cannot resume in a pod.

## A wrong guess about the sweep

The first sweep ended a volume once the folder around its target had gone. The kubelet, as recalled from its source, also removes that folder after a call
that failed for good, and then tries again. After a restart of the host, one failed mount could so have cost a live pod its written disk. The sweep now waits for the
pod's own folder to go.

## Times

These are milliseconds from the return of `kubectl apply` until the pod's container has a log, with a real kubelet on four cores of a busy machine (e29912de).
The three kinds took turns.

| The pod's volume | Five runs |
|---|---|
| `emptyDir` | 404, 382, 382, 385, 384 |
| A fresh disk of 1 MiB | 383, 391, 410, 390, 393 |
| A fresh disk of 64 GiB, with 1 GiB of data | 397, 384, 394, 394, 391 |

The driver's own 7 ms hardly show in the kubelet's time, so nothing was tuned. The driver had 23 MB resident, and the holder 19 MB. The image has 21 MB.

## Tests

csi-sanity publishes a volume only through a driver that can create one, so the test puts a stand-in controller before the real node service.
13 of its cases apply, and all pass.

The test with a kubelet gives its containers no cgroups, so that it changes nothing on the machine. It could therefore not notice a process that
outlives its pod only for lack of a cgroup. The driver starts no process. The test is not among CI's default lanes: a kubelet
reads the machine's cgroups, kernel settings and file systems, and passes on one machine say little about another. conda-forge's etcd 3.4.16 is too old for the
API server's watch cache, which is therefore off.
