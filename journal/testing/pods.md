# Testing the volume driver

The driver was installed in a real cluster of one host (Kubernetes 1.34), by the manual's steps as `with-kubelet` has them, and then tried
and read for ways past its limits.
`.ci/run kubelet` passed at its first run, in 2:49 on four cores.

## What broke

All of these are fixed, and each has a test in `test/kubernetes` that failed before.

| ID | Fault | Fix |
|---|---|---|
| N3620 | A pod got another image. A volume's record exists without a disk after a call that found the node down. A member of the control group can work out the VM's name from the pod's path, and attach any image of theirs under it. The kubelet's next call mounted that | The driver mounts only disks that its own user has attached |
| N3621 | The driver and the holder took any VM whose name ended in a volume's key for that volume's. They let go of the pod's files for it, which left only the node to hold those | The same check |
| N3622 | A pod that took a read lock on `disk.img` made every other pod's QEMU refuse the file, since all pods share one inode | A share grants every lock and reports none. Its files never change, so a lock guards nothing |
| N3623 | An empty `SWARMBOOT_CSI_ALLOW` opened every image. The parser of one grant refused an empty text, but was never called for an empty list | The list parses itself |
| N3624 | The kubelet makes `plugins/swarmboot` with the mode 0755 for the holder's pod. Only the 0750 of the kubelet's own `plugins` then kept the host's users from the pods' images | The driver and the holder set 0700 |
| N3625 | A node of 0.6.0 gave `unknown object member name "socket_folder"` for a fresh disk, and advice about "this command" for a claim | The event says that the node is older than the driver |

One test could fail by chance, though it was not seen to. The test of the sweep killed the node once the forgotten disk had left the list.
If the node had not answered the detach by then, the record stayed until the next sweep, and the test found it. It now waits for the record.

## What held

- **A restart of the host,** simulated twice by killing the kubelet, containerd and every container, and taking away their mounts and
  `/dev/shm`. Before it, the pods' tag moved, their image was removed, and `gc` ran. Each written disk came back with its own bytes, and
  a read-only volume with its old image. No disk was left of pods that were deleted just before or during the outage, or that failed through it.
- **Sixteen odd sets of attributes,** such as line breaks, empty digests, absurd sizes and a forged UID, and a pod's name of 82 characters
  with dots. A name outside the namespace's prefix is refused before it is looked up.
- **Root in a pod** can make no link, and can delete or change nothing, in any folder of its volume.
- **Snapshots.** A resume is refused on a second volume of the same snapshot, with that volume as a further drive, and with a `size`.
- **A call that is cancelled while the node is paused** left no disk, record or folder in 200 tries. The guess was that the detach could
  overtake the attach.
- **`socket_folder`** is refused to everyone but an operator, as is a pod's disk, and it names no path. By reading, `_unwritten` is
  only another name on a socket that has admitted the client already. The node keeps shares apart by the caller's user, so a mount's
  public source gains nothing.
- **The tests,** eight times on two cores each: four in a PID namespace with the umask 077 and SIGINT ignored, and four with the umask 000
  and shared mounts.

## Limits that stay

- Each volume of a pod looks up its tag by itself, so two can get different images. The manual now says so.
- Wiping the kubelet's folder orphans the disks. The driver could delete each `k8s.*` VM that has no record, but a kept disk that an operator
  has resumed looks the same. The manual says how to remove them.
- `skopeo`, pods with user namespaces, SELinux, a real restart of the kernel and more than one host were not tried.
