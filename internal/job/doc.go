// Package job is what `swarmboot run` does with a disk: it runs a command on it, judges the outcome, and gives the disk back or commits it.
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
package job
