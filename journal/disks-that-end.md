# Disks that end with their job

*[disk-life.md](disk-life.md) overturns three things here: `run` no longer chooses its disk's fate, an ID names a tenancy, and a
group's members do not share their disks.*

A CI system ends a job with SIGKILL when it times out, so no clean-up step runs, and each such job leaked its disk for good.

## Who notices the job's end

| Option | Verdict |
|---|---|
| `run` detaches in a signal handler | SIGKILL has no handler |
| A watchdog process beside `run` | CI kills the whole process group or cgroup, and the watchdog with it |
| `run` holds a connection to the node | The connection also ends when the node restarts, so the node would have to guess how long to wait for it to return |
| A lease that `run` renews | A paused or starved job loses its disk, and a short lease makes that likely |
| The node records the process, and looks each second | Chosen. It is the identity that [already tells an idle guest from a dead one](one-disk-one-job.md), and needs no guess about time |

`run` still detaches by itself, because only it knows the exit code. The node acts only for a job that vanished, and treats that
as a failure. Every command on a VM first does the same check, so a retry that comes within the second is not told that a dead
job holds the disk. `run` names its disk by ID when it detaches, since a retry may have replaced it under the same name.

A process that the job leaves behind loses the disk. Waiting for it would bring the leak back, as an orphaned QEMU never exits.
(Overturned: [such a process is now ended](job-processes.md).)

Placeholders are replaced only at the start of an argument. Replacing them anywhere would corrupt a shell script's `${uri}`,
and would paste a path into shell code.

## When a disk expires

Counting from `attach` would delete a long test's disk the moment its guest stopped, before anyone could keep it. Counting from the
node's start would let regular upgrades keep a disk for ever. So time runs from the last use. That needed no new write: the folder of
client files changes whenever a process comes or goes, and its modification time outlives the node. The last check and the
closing of the door happen under one lock, so no client can be admitted to a disk that is about to go.

## A group instead of root

Giving each disk's socket to the calling user would keep jobs from reading each other's disks. But they could still delete them, a
developer could not open the disk that CI had kept, and the node would always need `CAP_CHOWN`. So the group gets all sockets, and
`--socket-owner` narrows one.

## The storage daemon's recipe

The node now [serves vhost-user-blk itself](vhost-user.md), so only the recipe for a file remains.

The first recipe used `--daemonize`, and sent the daemon SIGTERM as the script ended. `run` then deleted the disk before the daemon had
closed it, and the FUSE mount stayed behind. The script now waits for the daemon, which also stays in the job's process group.

## A test that hung

The first test of the FUSE export opened the file in the test's own process, and then never got the node restarted. The
likely cause is that a new child closes its copy of the descriptor, closing a FUSE file waits for the daemon, and the daemon was
waiting for that very node. With the file opened only by child processes, the hang was gone.
