// Package job is what `swarmboot run` does with a disk: it runs a command on it, judges the outcome, and gives the disk back or commits it.
//
// # When a job of run has failed
//
// A job has failed if its command exits with another code than 0 or runs out of time, or if run is killed or gets a signal that cancels
// it, as package supervisor describes. A command that exits with 0 is judged by who has the disk open, through a socket or as a file.
// The job has failed if any of these holds 2 s later, and run then says which, and exits 1:
//
//   - A process has the disk open and may write to it, or has its file open. It does not matter who started that process, or when.
//   - The command has left a process, and the disk is open or has just been used. That process may be the user.
//   - Nothing has read or written the disk during the job, and the command has left a process, or any process has the disk among its
//     arguments. That may be a guest on its way.
//
// It has also failed if the node has seen its container kill a QEMU that ran with -daemonize. A guest that has ended by then, or that
// would have started later on a disk that has been used, is out of sight. The command must wait for those.
//
// # When the node restarts during a job
//
// The job goes on. At the job's start and end, run waits up to 15 s for the node, or for 1 s more after INT or TERM. Only the node knows
// who has the disk open, so without its word a command that exited with 0 has no verdict. run then exits 75, and the disk ends as a
// failed job's, or is kept if it was to be committed. A restart during the 2 s starts them again. If the node goes after the job has
// passed, run leaves a file in the data folder, so that the node does not later take the job for a failed one.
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
// that the disk has had no trouble but stalls, and --commit-on-failure takes the disk as it is. A signal that cancels the job also ends its commit, with 75, unless it is the one that
// made the job fail.
//
// After the commit the disk is deleted, unless it was resumed, someone ran `detach --keep`, or the job failed under
// --keep-on-failure. It is kept if the commit fails or run is killed. A job that passed then exits with the commit's code, and one that
// failed exits with its own.
package job
