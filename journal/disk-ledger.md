# The node's word on a disk

Nothing here was timed. The evidence is five bugs: N1503, N1504, N1505, N1603 and X123.

## The problem

`run --commit --tag` gives a disk to the whole farm, and QEMU exits with 0 whatever became of its guest's writes. In 0.5.0 a disk was
good unless `run` had happened to see trouble in counters that the node kept in memory. Now it is good only on evidence.

## Where the word is kept

Trouble comes when the host's disk is full or failing, which is when it is hardest to write down.

| Option | Verdict |
|---|---|
| Stream each event to `run` | `run` can be paused, and a plain `commit` or `vms` would still know nothing |
| Write it to the disk's record before the guest gets its error | A failed read would wait for a hung device, and a failed save would need other evidence anyway |
| Give each disk a file whose length is the word, which needs no room | One more inode and file for every attach, and it fails with the device too |
| Doubt every disk after any kill | No job that commits would outlast a crash of its node |
| Break [the seal](unsure-clients.md) until the trouble is saved | A full host would put its disks in doubt, and fail their clean-up |
| **Save a ledger in the background, and change the seal's mode until then** | No guest waits, and a sound disk has no file. If the node ends in between, its disks get the trouble `unknown` |

The last costs the other jobs of that host their commit too. Their disks are kept.

## Guests that a restart cuts off

The node cannot see a request that fails inside a hypervisor. QEMU with no `reconnect-delay` fails requests while the node is away,
and then reconnects like one that waited. So coming back is not enough, and the node also reads the client's arguments, as `run`
did. The ledger lists the cut-off clients from the node's start, and a client is taken off only by coming back. Noting one at its
death would leave a gap between the loss of its marker and the note. A wait is counted from
[the first restart that the client missed](bugs/N1805-second-restart-hides-failed-writes.md).

A program that cannot connect at all while the node is away leaves no trace. It knows that it has no disk, and its exit code says so.

## A resume

The disk still lacks the writes that failed, so the trouble stays and `--commit` refuses it. The way out is a plain `commit`, which
warns. The next job does not log the old trouble, since that line sends a job to another host.
A disk that an earlier release made [has no word](bugs/N1802-upgrade-vouches-for-broken-disk.md), and is refused in the same way.
