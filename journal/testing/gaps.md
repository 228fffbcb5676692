# A second reading of the fixes to verdicts, dead files and saves

A model that had not written them read [the fixes of N2820 to N2824](verdicts.md), and [the check of a save's time](../stamped-saves.md). It used the real
programs and libvirt 9.0, on four cores of a very busy machine. It also wrote the new fixes, which nobody else has read.

## Finds

Each is a wrong answer. Each fix has a test that failed before it, and all but N2926 were seen on the real programs.

| ID | What happened | Fix |
|---|---|---|
| N2920 | `commit` published a disk whose file had died, been closed and been unmounted while the node was paused. A node that was killed instead already refused it | The node goes by the server's goodbye, and no longer by the mount |
| N2921 | Under `--resume`, a restart of the node passed for a write of the job's, so a job passed whose guest had yet to start | `run` asks the node, whose ledger already knew which tenancy had last written |
| N2922 | After `umount --force`, the server told the node that its open file had been closed, and `commit` published the disk | If its FUSE connection ends while the file is still mounted and open, the server reports trouble |
| N2923 | So it did when it ended with a `run` that had been killed | It no longer hangs up on an open file |
| N2924 | After an upgrade, the node missed the death of a file that 0.6.0 had mounted | It knows such a file by its server's name and session |
| N2925 | Under a libvirt that does not say when a job began, a save counted as having begun in 1970, so a snapshot's memory was restored on a later disk | The time of the domain's status file stands in, and is never earlier than the save's start |
| N2926 | A save's end was its note's time of change, which `chown -R` moves past a later copy of a snapshot's file | The note holds the time |
| N2927 | `umount --force --lazy` takes a file from its writer, and `commit` publishes the disk | Open. See below |

N2925 was shown by hiding libvirt 9.0's `asyncStarted` from the hook. With the fix and that still hidden, two scripts restored every sound save and refused the others. No older libvirt was run.

The first fix also asked whether the server was alive before it asked whether it was dying, and so missed one that ended between the two. That was found by reading, and has no test.

## The rule for files

A server hangs up only on a closed file. It shows that by NBD's goodbye, which waits in the socket for as long as the node takes, or by outliving the connection.
A connection that ends with neither marks the disk until a successor connects. The pipeline now says goodbye too. Nothing is written unless a server dies.

The goodbye alone would be simpler, but a client with requests in flight says none, and that is how every guest that is killed in mid-write leaves its file.
The cost is that such a disk needs `--allow-incomplete` if the server has also ended before the node looks. So may a disk whose server of 0.6.0 ends while the node is paused.

While the node is still of 0.6.0, `run` cannot tell a resumed job's writes from earlier ones. A job that only writes, never reads, and leaves a process behind then fails, and says why.

## Why N2927 is open

The kernel sends a file's last release in the background, and drops it if an unmount comes first. So after `close` and `umount`, the server can see what it sees after a forced,
lazy unmount: no connection, no mount, and one handle that was never released. Refusing that would fail sound scripts by chance. A look at the superblock needs a wait, and misses a guest that closes
the file on its first error. A flush does not show a close, since a copy of a descriptor sends one too. None of those was built.

## The history check

It now excuses exit 1 after a restart only if `run` names a guest as its reason. It still covers a guest that had hung up just before the node ended, since the guest cannot learn when the node
has removed its marker. A staged scene waits for that, kills the node, and requires a pass.

## Changed tests

`libvirt/matches-save-by-content` no longer restores a sound copy with an old time at once. It requires the refusal, runs the command that the refusal names, and then requires the restore.
It also refuses an earlier save that has the last one's time. That follows the new rule, and is as strict.

## Not tried

The fixes of N2820 to N2822 were read, and their tests run, but met no new trial. Nor did the new fixes meet a power loss, a file without root, or Linux 6.1 and 6.12.
