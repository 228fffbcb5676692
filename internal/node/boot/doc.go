// Package boot follows what a guest reads. A [Boot] supplies the image under a VM's overlay, steers prefetch by the guest's reads,
// times the boot, and hands the order of its reads to an origin as a profile. A [Meter] counts the guest's waits and failures.
//
// # Phases
//
// The node cannot see into a guest, so it infers the end of a boot from a pause in its reads of new pieces:
//
//	Reading  The guest is booting. It enters Lull once it has read nothing new for Host.Quiet, or for LongQuiets times that
//	         if it has read so little that it may be in its boot menu. A read that is stalled counts as progress.
//	Lull     The boot counts as done, and its profile is handed in. It returns to Reading if the guest adds over a tenth to its pieces.
//	Over     The lull has lasted LongQuiets times Host.Quiet. This is final.
//
// # How a read is counted
//
// A read is counted once, with the time for which the node had it: when it is answered, or when its client leaves or the disk closes.
// While it waits, the VM's figures have it from the moment that it is late. A node that is paused cannot time the requests in its sockets
// and rings, since neither says when a request came. So the pause is reported by itself, for each disk, and is added to no such read.
//
// # How a boot is divided
//
// A boot's report says how long it waited for the origins, peers, the host's disk, its processors and the node. The first three are times
// with some request in progress. The wait for processors is the kernel's count for the clients' threads, read once a second during the boot.
//
// # Invariants
//
//   - Time in which the node was paused or down never counts as quiet.
//   - A boot's length is saved, and its timing goes on after a restart of the node.
//   - A profile is handed in only by the run of the node that made the disk, since part of a boot would mislead the plan.
//   - A sequential copy of the disk is not a boot, and has no profile.
//   - Only figures and prefetch depend on what this package saves, so it ignores a failure to save.
package boot
