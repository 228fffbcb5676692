// Package kube is the volume driver for Kubernetes, which cmd/swarmboot-csi runs. docs/kubernetes.md is the manual, and
// journal/kubernetes.md has the reasons.
//
// The driver is in no read's path. It attaches a disk through the node's API, and mounts folders that the node serves:
//
//	writable   A small tmpfs, with the node's folder of the disk's sockets, and with the image's shared files if it has parts.
//	read-only  The image's shared files, among them disk.img. Its VM only keeps the image from gc.
//
// So a mount needs nothing of the process that made it. The exception is the descriptor of the shared files, which the node, the driver
// and the holder all keep, and which any one of them gives back to the others.
//
// # States
//
// A volume is known by its target, the path at which the kubelet wants it. It is in one of these states:
//
//	absent     It has no record.
//	recorded   It may have a disk, and its target may have a mount that is not read-only yet. A restart of the host leads here too.
//	complete   Its target has a read-only mount.
//
// A publish leads from any state to complete, and an unpublish to absent. The sweep unpublishes a volume whose pod's folder has gone.
//
// # Invariants
//
//   - A volume's record is durable before its disk is made, and goes only after that has gone. So no disk is forgotten.
//   - Only the publish that made a record deletes the disk if it fails. Any later one may have found a disk that was written.
//   - A pod's author chooses an image and the disk's limits. The VM's name comes from the target, and the namespace from the kubelet.
//   - A volume has only a disk that the driver's own user has attached.
//   - A pod can change no file or folder that the driver or the node has made.
package kube
