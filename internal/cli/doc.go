// Package cli is the swarmboot command line: flags in, one call into a package, text or JSON out.
//
// # When a job of run has failed
//
// A job has failed if its command exits with another code than 0, and also in these cases:
//
//   - run got HUP, INT, QUIT or TERM, or was killed. It passes those four signals, USR1 and USR2 to the command once.
//     If HUP is ignored, as under nohup, the command gets its own process group, so that a HUP to the group of run cannot end its guest.
//     That group gets the terminal if it asks on it, and a signal from the terminal then fails the job.
//   - The command exited with 0, and 2 s later a process that it left behind still uses the disk. run then names that process and exits 1.
//     A guest that libvirt started counts too. Other processes do not count if they are older than
//     the job or may only read. If nothing has read or written the disk, any newer process that has it among its arguments counts.
//
// Everything that the job started ends with it. Leftovers get TERM, and KILL 5 s later, or at once if run is killed. Without root, a
// process that has become another user can be ended only in a delegated cgroup.
//
// # When the node restarts during a job
//
// The job goes on. At the job's start and end, run waits up to 15 s for the node, or for 1 s more after INT or TERM. If the job has passed
// and the node is still away, run leaves a file in the data folder, so that the node does not later take the job for a failed one.
//
// If the job fails after a restart of the node, run reports the disk as in trouble, since the restart may be the cause. It does not if the
// guest is known to have waited for the node. That takes a client that has reconnected, and whose command line has the disk's vhost-user
// socket, or its NBD socket with a reconnect-delay of over 2 s, as in {drive}.
//
// # A run inside a run
//
// The placeholders and variables are the inner job's. If the inner command names the outer disk and has no placeholder, run exits 2, since
// the placeholder was probably filled in too early.
//
// # Committing a job's disk
//
// run checks the settings of commit before the job starts. A tag, from any source, goes only with --commit, and never with
// --commit-on-failure. The job holds its disk until the commit has ended, and commits it by its ID. --commit needs the node's word
// that the disk has had no trouble but stalls. A signal that cancels the job also ends its commit, with 75, unless it is the one that
// made the job fail.
//
// After the commit the disk is deleted, unless it was resumed, someone ran `detach --keep`, or the job failed under
// --keep-on-failure. It is kept if the commit fails or run is killed. A job that passed then exits with the commit's code, and one that
// failed exits with its own.
//
// # Waiting
//
// A command gives up on a node that shows no sign of life for 15 s, and on any call to it but warm and commit after five minutes. A --wait
// for an image outlasts outages of the origins and of the node. A host can wait for 256 images at once.
// `drain` warns if the origins have not heard of it within 3 s. It also works if the host's disk has failed or hangs, and then exits 75, since a
// restart of the node may undo it.
//
// A --wait ends at once if the name has been removed or the host is drained.
//
// # Settings that are refused
//
// Besides what docs/settings.md lists, a command exits 2 for a limit under 1 MB or a rate under 100 kB/s that has no unit, a limit under
// 4 KiB, a --size under 512 bytes, and for "store" and "to" from the same source. A stronger source also wins over the opposite flag in a
// weaker one, as with --resume and --fresh. The lab takes no "origins" from the top of the config file.
package cli
