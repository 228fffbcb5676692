# What an idle job costs

On 7247799c, 500 jobs of `run` whose commands only slept took 4.3 GiB, 12,000 threads and a core. The aim was a quarter of each.
`bench/idle.sh` measures it. Its memory includes page tables and kernel stacks.

A job is three Go processes and a `cat` ([job-processes](job-processes.md)). `run` asked the node for its disk each second, over a new HTTP connection.

## Each change by itself

These are single runs of 200 jobs, on six cores of a very busy machine.

| Build | MiB | Threads | The jobs' cores | The node's |
|---|---|---|---|---|
| 7247799c | 2,334 | 4,898 | 0.471 | 0.198 |
| The node pushes | 1,933 | 4,718 | 0.127 | 0.051 |
| That, and each process gives its garbage back after 2 s (ab8faf89) | 1,992 | 4,753 | 0.152 | 0.069 |

**The node pushes.** `run` holds one request open, and the node writes a line each second: the disk if it has changed, and otherwise nothing. The empty
line stays because a job must notice a node that is paused, which cannot say so. All followers share one wake-up of the node. A node of 0.6.0 answers the same request
once and hangs up, so `run` then asks each second, with no code for that case.

**Giving garbage back lost.** A process that has never collected has none of the collector's tables. They took 0.8 MiB in `run`, and the heap gave back 0.9.

## The floor

| Process | Private MiB | Threads |
|---|---|---|
| `run` | 3.9 | 7 |
| The guard | 2.2 | 8 |
| The keeper | 2.2 | 7 |

A quarter of the old cost is 2.9 MiB and 6 threads for a whole job, which is less than `run` alone. A Go process that handles signals has about six threads, whatever it does.
So no way of sharing the helpers reaches the target for memory or threads, and none was built:

- One guard for the host cannot adopt a job's orphans, since only an ancestor can.
- The node cannot stand in for the guard, since it may be down, and may run as another user.
- A shell that waits in the guard's place would save a quarter. It cannot wait for two events at once without traps, and a job's safety would then depend on which shell a host has.

Only helpers and a `run` in another language would do it. At 64 guests a host, the present cost is 0.6 GiB, beside 128 GiB or more of guests.

## Large hosts

The default budget stopped at 4 GiB, or 504 disks, up to a machine of 256 GiB. It is now an eighth of the machine all the way to 1,024 disks, which removes a rule.
N2620 was that a pool of huge pages counted in the machine's total and never as available, which looked like a lasting shortage.
