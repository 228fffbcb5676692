# A job's verdict

At bd3661c, `run` took a job's outcome from the command's exit code alone. Three plain uses gave a false answer:

- With `qemu -daemonize`, `run` ended the guest as a leftover, deleted its disk in spite of `--keep-on-failure`, and exited 0.
- A guest that the node dropped at every reconnection hung, and the job's trouble was empty, so it looked like a test that timed out.
- In a `run` inside a `run`, the outer one filled in the inner job's `{uri}`, so that job tested the wrong disk.

## Which leftovers fail a job

| Option | Verdict |
|---|---|
| Warn | The job still passes, and nobody reads the log of a job that passed |
| Wait for the guest | Its exit code is lost, so the job would pass whatever the guest found. A guest that never ends would hang the job |
| Any leftover | Fails sound jobs that leave a `tail -f`, an agent or a watchdog |
| Ask the node after the leftovers have been ended | They have hung up by then. So the keeper now holds its TERM until `run` has looked |
| Ask the node once, as the command exits | Misses `qemu ... &`, which has yet to connect. Fails by chance a script that ends with `kill $qemu` |
| Watch the node's clients and the job's descendants for up to 2 s | Chosen |

The watch ends early when no client is the job's and no descendant is left, which takes one call to the node. With harmless leftovers it ends
once all their threads have slept through five looks, 20 ms apart, since a guest that is starting is runnable or waits for a device.
A loop of brief clients can be between two of them at the last look, so a disk that is still read or written counts as in use too. The overlay's size
will not do for that, since compaction changes it after the guest has gone.
A process that is already exiting does not count, because the kernel frees a guest's memory before it closes its sockets.

A descendant with the disk's socket among its arguments looked like a cheap test that needs no node. But every subshell of `test.sh {drive}` has those
arguments, such as the common watchdog `(sleep 600; kill $qemu) &`. So that test applies to a subshell or a sleeping process only if the disk has never been read or written, or the node is away.
It then also covers newer processes that are no descendants, such as a guest that a service manager is starting.

A guest that libvirt started is no descendant. It is told from an operator's `qemu-img` by its role and its age: a process counts if it may
write and is younger than the job. That can blame an onlooker of a disk that nobody has written to, which is the safe side.

One case still passes: a leftover that sleeps for over 2 s, or for over 0.1 s if the disk has been used, and only then opens the disk, which it knows
from its environment. Nothing tells it from a watchdog. A guest that ends by itself within the 2 s passes too, since nothing was cut off.

Mean times of 20 jobs, in three alternating runs on four cores of a shared machine:

| Job | bd3661c | With the watch |
|---|---|---|
| `true` | 43, 50 and 48 ms | 44, 49 and 44 ms |
| One read, and a `sleep` that is left behind | 68, 57 and 69 ms | 256, 258 and 255 ms |

A job whose leftover is busy, or that never used its disk and leaves anything behind, waits the whole 2 s.

## When a drop is trouble

The first idea was to count to three. But a hypervisor without `reconnect` is dropped once and hangs for good, and a job that fails at once
must get the same answer as one that lingers. So one drop after the handshake is trouble. Before the handshake it takes three, so that a
stray probe of the socket does not send a failed job round the farm again.

## A run inside a run

The outer `run` stops filling in placeholders at an inner `swarmboot run`. It cannot see one inside a script, and a shell expands
`$SWARMBOOT_DRIVE` too early just as easily. So the inner `run` also refuses a command that names the outer disk and has no placeholder. Refusing
every mention of the outer disk would have ruled out a guest with two disks. The check needs the outer job's variables, so it misses a script that clears them.

## The reconnect option

QEMU 9.2 added `reconnect-ms`, and 10.2 removed `reconnect`, so no one recipe suits all releases. A variable such as `SWARMBOOT_CHARDEV` would cost every job a
start of QEMU, and would be a guess at which QEMU a script runs. So would a format of `attach`. `run` therefore rewrites only a `-chardev` on its own socket, in a command
that is QEMU itself or a known launcher of it. It never runs another program with `--version`, which a test script might ignore.

## Committing a job's disk

`run --commit` keeps the disk, runs `commit`, and [releases the disk](bugs/N1501-commit-publishes-next-disk.md), so a death between any two steps
leaves it kept. Committing without the keep would have saved a step, but the node deletes a plain job's disk when `run` vanishes, and does not sync it.

The first idea was to give `run` the flags of `commit`. A config file with `store` and `to` at its top would then have broken every plain `run`, and the
deployed `[commit]` table, with the jobs' narrow key, would have needed a copy. So `run` parses a `commit` command line of its own, before the job starts.
