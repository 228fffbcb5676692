# One state machine for a disk's life

Six ways to lose a disk were reproduced at efbb8a3, all with default or documented settings. They had one cause: three parties
decided. `run` chose between keep and delete and sent `force`; the node chose again for a job that had vanished; and the config
file's `ttl` arrived looking like the user's own. Now package `node/life` turns a request or event into a step (nothing, make,
change, delete), and `node/steps.go` carries it out. `run` only says how its job ended.

## Ending only one's own tenancy

Job A's disk was kept, job B resumed it, and A's exit deleted it, because the ID that A sent named the disk.

| Option | Verdict |
|---|---|
| `run` stops sending `force` | A's own leftovers would then keep its disk alive, and an idle B has no client to protect it |
| The node acts only if the caller is the disk's job | Right for the new `run`, and used for `outcome`. It does nothing for an API program's late `detach` with `id` and `force`, or for an old `run` that is in flight during an upgrade |
| A second token beside `id` | The same gap: the programs that need it do not send it |
| `id` names the tenancy | Chosen. It changes with [every attach](bugs/N9-late-detach-deletes-retry.md) |

The socket had the same fault, which nobody had reported: A's QEMU, cut off by `detach --keep --force`, keeps reconnecting, and
found B's disk at the old path. Changing the socket at every resume would break a libvirt definition that is reused after a plain
keep and resume. So it changes only when a job or a connected process loses the disk.

A job that resumes a disk stores the state that it found. That one field answers both "was it kept?" and "what if the command never
starts?". `run` got no `--discard`: `detach --discard` says the same, and a `SWARMBOOT_DISCARD` set for clean-up steps would have
begun to delete evidence.

## Defaults for the time to live

| Option | Verdict |
|---|---|
| Only the node reads the config file's `ttl` | Loses `[attach] ttl`, `[detach] ttl`, and jobs that have a config file of their own |
| A default applies only to new disks | `[detach] ttl = "720h"` under a top-level `48h` would be ignored, and evidence deleted early |
| A default never shortens | It would lengthen a typed `--ttl 1h` to the farm's 48 h |
| The record says where its value came from | Chosen. A typed value stands, and one default may only lengthen another |

The environment counts as a default, since CI systems set it for every job. Older records have no source and count as typed.

## Doubt

de13a33 noted no clients, so after the upgrade an idle guest was invisible. Searching `/proc` for the socket's path misses disks
plugged in through QMP, and the unit hides other users' processes. A grace period fails as it did [before](one-disk-one-job.md).
So the node presumes a client. Ending that at the first connection would let a `qemu-img info` expose the guest; it ends when a
process older than the upgrade connects, when any process writes, or when the host has restarted. The price is a `--force` for a
disk whose guest ended without reconnecting. The same rule now covers a client outside the node's PID namespace, and notes that
cannot be read.

The same holds for deletion: [an unreadable record](bugs/N3-detach-deletes-disk-without-record.md) and [a job that may never have
started](bugs/N5-cancelled-resume-deletes-disk.md) are no leave to delete.

## A full disk

A job that filled the disk could not be kept, since that saves a record; and every other command first tried to keep it, so it
could not be deleted either. Two changes, each tested alone:

- A vanished job's step is taken even if its record cannot be saved. The old record leads to the same step after a restart.
- The node holds 1 MiB back for `detach` and `drain`, which must be durable. Rewriting a record in place would need no new block on
  ext4, but does on a file system that copies on write. The reserve is 16 files, so that giving one up also frees an inode, and so
  that another writer who snatches the room does not get all of it.

The sweep also paused for 30 s after any failure, which held up every other disk. Now only the failing disk waits.

## Whose disk it is

Members of `--control-group` could delete each other's disks and drain the host. The kernel names the caller's user on every
connection, so the record stores it, and the rules ask before anything else. Guarding only the commands would still let a member
overwrite a disk through its socket. Giving the socket file to the user needs `CAP_CHOWN`, which a node outside the systemd unit may
lack, so the node checks the peer's user when it admits a connection. The price is that a refused QEMU sees a closed connection
and not EACCES; the node logs why. `--socket-owner` replaces that check with the file's mode, as libvirt needs.

A disk that an earlier release made has no user, and stays the group's, since its job must still be able to end it. One whose
record cannot be read is left to root.

## Telling a job about its disk

The node decides what counts as trouble, so `run`, `detach` and the API agree. `run` asks once a second, about its own disk only:
listing all would cost a host with 1,024 jobs a million descriptions a second. A stream of events would be quieter, but a paused
node sends none, and that is the stall that most needs reporting. Three missed answers count as one, so a quick restart is silent.

Reads were timed already. Writes are watched for progress, with two atomic words and no lock, since a flush to a hung disk never
ends and so would never be timed.

## The model

`TestADisksLifeFollowsTheModel` drives a real node with four real processes of three users as jobs: 600 steps a seed, with commands racing in
pairs, kills, restarts, clients and drains. The model is the manual's table, written apart from the rules. A race may end in states
that look alike, so the test follows the set of all that fit. It catches nine of nine mutations of the rules, among them each of the reported faults. Its first run failed for a reason of its own: a child that is being
forked holds a copy of the stopped node's lock.
