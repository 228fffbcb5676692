// Package disks keeps a host's VM disks from attach to deletion: their records, overlays, sockets and clients.
//
// Package life decides what each request or event does to a disk, and a [Table] carries that out. The table knows nothing of peers,
// placement or the roster. All that it needs from its node is in [Config], [Images] and a boot.Host.
//
// A VM may have several disks. They share one record, one overlay and one set of clients, so they have one life, one writer,
// one overlay limit and one list of trouble, and a flush of one flushes all. Here, "disk" means all of them.
//
// # States
//
// A disk's record says which of three states it is in:
//
//	attached  It is writable, and lasts until it is detached or expires.
//	held      It is writable, and belongs to a job, which is a process. It never expires, and the job's end decides its fate.
//	kept      It is read-only, and lasts until it is resumed or discarded, or expires.
//
// These are the changes of state:
//
//	none      attach                                  attached
//	none      run                                     held
//	attached  run --resume                            held
//	attached  detach, or expiry                       none; kept if no process has written to it since it was resumed
//	held      the job ends, or detach --force         none; kept if the job had resumed it
//	held      the job fails under --keep-on-failure   kept
//	held      the job resumed it and never started    the state and time to live that the job found
//	held      the job ends, and has written nothing   attached, if the job found it so
//	kept      attach --resume, or run --resume        attached, or held
//	kept      expiry                                  none
//	any       detach --keep                           kept
//	any       detach --discard                        none; a held disk needs --force
//
// With --fresh, a new disk replaces any that no other job holds. A job that vanishes has failed, unless it left a note that it
// passed while the node was down. Each attach begins a tenancy with a new ID, even if it finds the same disk, and a detach that names
// an earlier tenancy does nothing.
//
// A job that commits goes on holding its disk once that is kept, until it releases it or exits. Nobody else can then replace, resume
// or discard the disk without force, and it does not expire. A release deletes it, unless it was resumed or somebody else has kept it.
//
// In any state, a disk is either served or refused. The node refuses a disk whose files or sockets it cannot open, or whose
// writes may have been lost. Each command for the VM tries the disk again. So does the sweep, if the cause was an error of the host.
// A disk whose record cannot be read may be kept or another tenant's, so only `detach --discard` deletes it.
//
// # Invariants
//
//   - Whatever changes a VM holds the claim on its name. Claims are granted in order of arrival, and different names never wait for each other.
//   - An entry of the table is immutable, and a change replaces it. Readers need no claim. The table's lock is never held
//     across a file operation, so a hung device cannot block a status report.
//   - A command reports a new state only once its record is durable. The exception is a change that spares a disk, such as keeping
//     a failed job's. That takes effect even if it cannot be saved, and the sweep saves it later.
//   - A disk is deleted only on evidence that its life is over, never for lack of evidence that it goes on.
//   - An attach with --fresh deletes the old disk only after the new one has its images and sockets.
//   - gc spares an image from its lookup until the VM is in the table, and from then on through the host's reports.
//   - A VM that is withdrawn is in [DetachedVMs] before it leaves the table, so no report lacks it.
//   - Disks that exist are served whatever the memory budget, which limits only new ones.
//
// # Clients and sockets
//
// A step that would cut a client off waits up to Config.Parting for it to go, and is then refused, unless it is forced
// or ends a job. Package clients says who counts as a client, and who may write.
//
// QEMU reconnects for ever, and accepts any disk that it finds behind its socket. So no two disks ever share a socket's path, and a disk
// gets a new path whenever a guest may have lost it against its will: when it is kept from a job, by force, or in doubt.
// A kept disk has paths of its own, since QEMU spins on a disk that has become read-only. Otherwise a path lasts over restarts of
// the node, and the sweep makes a socket again if someone deletes it.
//
// A disk is in doubt if it may have a client that the node cannot list. That happens if the node was killed and came back with another
// /dev/shm, if it ended while a reader's marker could not be made, or if it came back in another PID namespace while the disk was in use.
// Such a disk is served as usual, but if no job holds it, a command deletes it only with --force. A job from another PID namespace
// holds its disk until it reports its end, or until this run of the node has seen no use of the disk for 7 days.
//
// # Trouble
//
// Each disk has a ledger of its trouble, which lasts as long as the disk. A failure is in the ledger before the guest hears of it.
// The ledger's file is written in the background, so a crash can lose an entry. To make that loss visible, the node first notes in its seal
// ([clients.Seal]) that it has unsaved trouble, which is called blemishing the seal, and takes the note back once the file is written.
// The next run trusts the ledgers only if it finds an unblemished seal, or a clean stop's record that says the same. Otherwise it adds
// the trouble "unknown" to each disk that may have had a guest. It is also trouble if a restart of the node cuts a guest off, unless the
// guest reconnects and its hypervisor's arguments show that it waited for the node.
//
// # Time to live
//
// A disk expires once nobody has used it for its time to live. The time starts again when the last client leaves, and with each attach,
// commit and `detach --keep`. It runs while the node is down, but starts again if the host crashed, since the latest uses may not
// have reached the device. For a disk in doubt it starts 7 days late.
//
// A default time to live never replaces one that was chosen for the disk, and never shortens another default. It does not apply to an
// attached disk that a guest has used, because that VM may only be shut off. A resume that no write follows never
// shortens the time for which the disk is then kept.
//
// # A run of the node
//
// The node calls these in order:
//
//	Open         reads the records and listens, so that a guest which reconnects waits in the backlog
//	Serve        opens the overlays, and serves guests
//	BeginRun     replaces the last run's evidence about clients with this run's; commands may follow
//	Sweep        ends vanished jobs, expires disks and retries what failed, once a second until the tasks stop
//	StopServing  flushes the overlays, and drops the clients
//	EndRun       leaves the evidence of a clean stop
//	Close        saves the figures that an origin has yet to hear
package disks
