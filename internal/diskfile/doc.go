// Package diskfile puts a VM's disk at a path of the user's choice: as a link to its socket, or as an ordinary file.
// It runs in commands, with their user's rights, and never in the node. See journal/disk-at-a-path.md.
//
// # Paths
//
// Either kind of path leads to one socket, which no other disk ever has. A link names it, and a file is a FUSE mount whose source
// and mount point name it. A path is free if nothing is there, or if its socket has gone. Nothing else is ever replaced, and a path changes only
// under a lock on its folder.
//
// # Files
//
// One process serves all files of a VM, as an NBD client of the node, so the files outlast the node. Its parent, the holder, mounts them,
// and keeps their FUSE connections and tables of handles open, so they also outlast the server.
// A server that loses its holder starts a successor. Either process removes them at the end.
// Each file is in one of these states:
//
//	idle       Nobody has it open, and it has no connection, so the node counts the disk as unused.
//	dialling   It is open, or the node's end broke its connection. Requests wait.
//	connected  It is open.
//	gone       The disk has lost its socket. The file is unmounted, and whoever still has it open gets errors.
//
// A connected file has two connections. The relay's pipeline carries small requests in batches, and never waits or repeats.
// The client carries the others, and whatever the pipeline had not answered when it broke.
//
// A write is answered only after the node has answered it, and a sync only after the node's flush.
// Only mappings, sendfile and splice use the page cache, and the node holds the reply to a write through a socket until that is cleared.
//
// Both processes stay in the cgroup of the command that started them. The node counts the server as one writer of each disk, and the
// server lets one process at a time write through it. A killed program's requests fail at once, and none overtakes its last write.
// Punching a hole in a file frees space.
package diskfile
