// Package diskfile puts a VM's disk at a path of the user's choice: as a link to its socket, or as an ordinary file.
// It runs in commands, with their user's rights, and never in the node. See journal/disk-at-a-path.md and journal/one-writer-for-a-file.md.
//
// It also mounts and holds a [Share], which is a folder with an image's files that the node serves itself. Packages node/shares and
// disk/sharefs explain that, and the rest of this page is about a VM's own disks.
//
// # Paths
//
// Either kind of path leads to one socket, which no other disk ever has. A link names it, and a file is a FUSE mount whose source
// and mount point name it. A path is free if nothing is there, or if its socket has gone. Nothing else is ever replaced, and a path changes only
// under a lock on its folder.
//
// # Processes
//
// One process serves all files of a VM, as an NBD client of the node, so the files outlast the node. Its parent, the holder, mounts them,
// and keeps their FUSE connections and tables open, so they also outlast the server.
// A server that loses its holder starts a successor. Either process removes the files at the end.
// A server starts a third process, the dropper, if it ever has to take pages out of the kernel's cache.
// All stay in the holder's session, by which the node knows them, and in the cgroup of the command that started them.
//
// # States
//
// Each file is in one of these states:
//
//	idle       Nobody has it open, and it has no connection, so the node counts the disk as unused.
//	dialling   It is open, or the node's end broke its connection. Requests wait.
//	connected  It is open.
//	gone       The disk has lost its socket. The file is unmounted, and whoever still has it open gets errors for what is not cached.
//
// A connected file has two connections. The relay's pipeline carries small requests in batches, and never waits or repeats.
// The client carries the others, and whatever the pipeline had not answered when it broke.
//
// # Invariants
//
//   - A disk's bytes change only through its file. The holder tells the node of a writable file before anyone can open it, and the node
//     then refuses every other write (see node/mounts). A read-only file's disk has never been written, and never will be.
//   - So every handle uses the kernel's page cache, and no open drops it. [pages] lists when the server has to. An uncached handle would
//     take writes side by side, but the write-back of a store could undo one.
//   - A write is answered only after the node has answered it, and a sync only after the node's flush. Only a store to a mapping
//     can be in the cache and not on the disk, and the kernel writes it back before it releases the handle.
//   - A server hangs up, with NBD's goodbye, if and only if its file is closed. A successor connects at once if it is open. The node can so
//     tell at any later time that a file has failed its guest, and a commit then refuses the disk.
//   - A writable file's [pin] keeps an unmount from overtaking its last close. So a file that ends with a handle open was forced from its guest.
//   - The write-back of a mapped page undoes no direct write and no zeroing; see [directWrites].
//     Nor does it overtake a buffered write; see [bufferedWrites].
//   - One process at a time writes through a file.
//   - A killed program's requests fail at once, and no request overtakes its last write.
package diskfile
