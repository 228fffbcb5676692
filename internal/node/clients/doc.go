// Package clients knows which processes use one disk, also over a restart of the node, and lets one of them write at a time.
//
// # Clients
//
// A client is a process, which the node identifies by its PID and start time. The node serves no process that it cannot see.
// A client is in one of two states:
//
//	connected  It has a connection. It stops being a client when it closes its last.
//	cut off    The node dropped it, or stopped or died under it. It stays a client until it exits, or reconnects to each disk and hangs up,
//	           because QEMU reconnects only when its guest next needs the disk.
//
// Each client also has a [Role], which changes at most once:
//
//	Open --writes first--> Writer
//	Open --another client writes first--> Barred
//	Reader (it is a commit, or came while there was a writer)
//
// A process has one role for all of a VM's disks. Only a [FileServer] has one for each, and competes only with that disk's clients.
// No other process can write to a disk while a file server is its client, since the kernel caches the file's pages.
// Package mounts extends that to the times when the file is closed, or has no server.
//
// # Markers
//
// Each client has a marker, an empty file in the disk's folder, from which the node's next run learns of it. A marker that
// cannot be made is owed, and is tried again. Its client may read meanwhile, so that a disk can be copied off a failing host.
//
// # Doubt
//
// A disk is in doubt if it may have a client that the set cannot list. There are three causes:
//
//   - The last run may have owed a marker. The next run rules that out only on evidence: the last one stopped with nothing owed,
//     it left its [Seal], or the host has restarted. This doubt is noted in a file, so that it outlasts further restarts.
//   - A marker is of another PID namespace, where this run cannot see whether the process lives.
//   - The folder cannot be read.
//
// Doubt keeps nobody from reading or writing. It ends when a process becomes the writer, since the disk then has a new guest,
// when the disk moves to another socket ([Set.Forget]), or when the host restarts.
//
// # Invariants
//
//   - A disk has at most one writer, and a client that saw the disk while another wrote never writes.
//   - No write is allowed before the writer's marker is made. So a lost marker is always that of a process that only read.
//   - No client is served while its marker is owed and the seal exists.
//   - The folder follows the set in order, and outside the set's lock, so a hung device holds up only those who change the set.
//   - The folder's time is the disk's last use. Nothing else changes it, so the note of doubt lies beside the folder.
package clients
