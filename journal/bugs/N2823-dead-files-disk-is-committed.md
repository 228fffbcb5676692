# N2823: `commit` publishes a disk whose file died under its guest

## Who found it

A model that tested [the refusal of incomplete disks](../incomplete-disks.md), by asking which failures never reach the node.

## How it showed

Both processes of a `--file` were killed, or got TERM, while a guest wrote. The guest's later writes failed with ENOTCONN. The disk had no trouble, and `commit` exited 0.
Under `run --commit` the job refused the disk and named `--allow-incomplete`, but a plain `commit` of the kept disk then published it. So it did if the job had unmounted its file.

## Cause

The node saw only that a client had left. What `run` knew stayed in its own process.

## Fix

A server hangs up when its file is closed. So if its connection ends because it has died, and the kernel still has the file, the node notes the file as unserved in the ledger.
A successor's connection takes that back, and `commit` refuses a disk for which it stands. `run` also reports to the node what it finds of its files.

| Option | Verdict |
|---|---|
| Count every death of a server as trouble | A successor usually hides the death from the guest, and such jobs commit today. Not built |
| Await the dead server, as after a restart of the node | `run` could see that trouble in the moment before the successor connects, and never forgets any. Not built |
| Mark the disk at the first write, and clear that at NBD's goodbye | It syncs the ledger at every open and close, and a client with requests in flight says no goodbye. Not built |
| Mark the disk when a connected server dies | Chosen. It writes nothing unless one does |

Two changes to the server keep sound disks from being marked. It hangs up before it ends after an `umount`, which can overtake the last release. And a successor connects even if the guest has closed the file meanwhile.

## Test

`test/files/commit_test.go`. All three of its refusals failed before the fix.

## Cost

A disk needs `--allow-incomplete` if its guest was ended together with the file's processes, or if the file was open only for reading. This first fix missed the death if the node noticed it only once the file had been
both unmounted and closed. [A second reading](../testing/gaps.md) replaced the look at the mount with the server's goodbye (N2920).
