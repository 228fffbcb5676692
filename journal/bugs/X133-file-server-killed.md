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

The file is still lost, though not the disk's writes, in three cases:

- Both processes are killed. Some process must hold the connection.
- Linux is older than 6.9, and cannot resend.
- The file is open, and the new server cannot reach the node. The node would then know of no guest, and could serve a disk that a crash of its file
  system has cut short. Failing the guest is safe. If systemd holds the socket, the new server waits there, and the disk gets the trouble `cut_off`.

The node counts the disk as unused until the new server has connected.

A sweep answers the requests of killed processes. Their writes are never sent again, and other requests wait until the node is done with them,
or a dead program's write could land on a later one.

## Test

Both `test/known/fixed/x133-*.sh`, `TestAGuestOutlivesItsFilesServer` and `TestNoRequestOvertakesAKilledProcesssWrite`.
