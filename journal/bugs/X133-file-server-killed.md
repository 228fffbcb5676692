# X133: a killed server takes the file along, and a waiting program cannot be killed

## Who found it

A model that listed the limits which the documents admit.

## How it showed

After a KILL of `serve-files`, a job could never read its file again. While the node was paused, a reader survived KILL.

## Cause

A FUSE connection ends with its last descriptor, and the kernel lets no process die while its request is with the server.

## Fix

`hold-files` mounts the files, keeps their descriptors and starts `serve-files`. When that is killed, it has the kernel resend the unanswered requests,
and starts another. The open handles are in a memfd, so the writer stays the writer. The server goes on if the holder is killed. ext4 on a loop device
took 300 MiB over eight kills, and its files compared equal. The cost is one more process for each VM with files, with 28 MB resident, shared pages included.

At first nothing replaced a killed holder, so any later end of the server lost the file. The server now notices within 0.2 s, and starts a successor
that inherits the descriptors and waits for its end. A job that checked each of its writes passed and committed over six kills of each.

The file is still lost, though not the disk's writes, in two cases:

- Both processes are killed before either has replaced the other. The kernel ends a connection with its last descriptor, and a third holder could be killed too.
- Linux is older than 6.9, and cannot resend.

No later process can mend the first case. In an experiment on Linux 7.3, an open descriptor gave ENOTCONN after both kills. A remount with a new
`/dev/fuse` descriptor succeeded but ignored it: reading that one gave EPERM, as for no mount, and the file still gave ENOTCONN.
Keeping the descriptor in the node was weighed, and not built. The node cannot start a server with the user's rights, so the file would hang in place of failing.

A new server that could not reach the node at first gave an open file up, since the node then knows of no guest, and could serve a disk that has been cut short.
It now waits, and gives up only if the disk has the trouble `failed_writes` or `unknown`, which [the watermark](X102-older-folder-is-served.md) makes sure of.
The disk still gets the trouble `cut_off`.

The node counts the disk as unused until the new server has connected.

A sweep answers the requests of killed processes. Their writes are never sent again, and other requests wait until the node is done with them,
or a dead program's write could land on a later one.

## Test

The four `test/known/fixed/x133-*.sh`, which fail without the fixes, `TestAGuestOutlivesItsFilesServer` and `TestNoRequestOvertakesAKilledProcesssWrite`.
`test/known/x133-*.sh` shows the rest.
