// Package shares keeps the node's side of its shares. A share is a mounted folder with an image's disk and parts as read-only
// files, which all VMs of one local user map, with one copy in the page cache. Package diskfile mounts and holds one, and package
// sharefs answers its requests. See journal/shared-files.md.
//
// # A share's life
//
// The node learns of a share when a holder sends it the mount, and so again after each restart. It saves nothing. It sends the mount
// to each later holder of the same local user, so the share lives for as long as the node or any one holder does.
//
// A job's holder lives as long as its guest. That of an attach may be killed with the command's cgroup, while the guest runs
// elsewhere. So under systemd the service manager holds such a share too, with a note of its users, for the node's next run.
//
// A VM uses a share from its holder's joining until that leaves, or the VM's disk goes. A holder's death ends nothing, since the
// guest may live on. The node serves a share while a VM uses it or a process has one of its files open.
//
// # Whose read it is
//
// The kernel sends one read for a page, however many guests wait for it, and none for a cached page. So:
//
//   - A read counts for the VM whose job or client made it, and otherwise for the share's oldest VM.
//   - A read that is late is the trouble of every VM of the share.
//   - Only a VM that has come before the share's first read can give a profile. The first such VM records all reads of the share
//     until it has booted, and the others' profiles are withheld.
package shares
