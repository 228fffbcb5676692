# Testing the newest fixes to hosts, disks and jobs

The tester is a model. It read the changes to `internal/node`, `internal/disk` and `internal/platform` since 7483bd7, and ran the
real programs against them, mainly for regressions.

## Finds

**N1280, a regression, since fixed.** One client's marker was owed for a moment, and then paid. After any later kill of the node, no disk
without a job expired, and a plain `detach` or `attach --fresh` exited 75. It showed with a `/dev/shm` of the node's own and a folder that was
immutable for 2 s (3 of 3 runs), and on a plain host after 20 s without descriptors (1 run). 7483bd7, 352526e and the control pass the first.
Both pass with the fix.

**N1120's stated window is met in practice.** TERM went to `attach --resume` after 10 to 120 ms, on busy cores, and a plain `detach` followed.
Of about 700 resumes, 5 exited 75 and then lost the kept disk. 7483bd7 lost 19 of about 290. The cause was not traced, but fits the cost
that [N1120](../bugs/N1120-given-up-resume-unkeeps-disk.md) names: a caller that goes after the node's last look.

## What held

| Test | Result |
|---|---|
| Random `attach`, `detach`, `run`, guests, kills and restarts, in lockstep with 7483bd7 or 352526e. Some ran as another user than root, or upgraded from 352526e under guests and jobs | 2,693 steps with the same exit codes, bytes and states. 323 came after the fixes of N1124, N1125 and N1280 |
| Resumes of kept disks while the node got KILL or TERM, then a plain `detach` (N1121) | 1,236 resumes over 206 restarts, and no disk lost |
| The same, with the node paused and the callers ended (N1120) | 312 resumes, and no disk lost |
| A reader that left up to 5,000 reads, with the origin paused or dead (N1124) | 6 cases, and `attach --resume` took at most 0.35 s |
| QEMU killed under vhost-user-blk, with no origin (N1124, N1128) | 2 cases, and neither the next client nor `attach` waited |
| A repeated `attach` after each kind of request, on writable and read-only disks (N1125) | 16 cases, the same as 7483bd7 |

N1122, N1123, N1126, N1127, N1129, N1163 and N1180 to N1183 were read, and their triggers were not tried.

## Leads

1. On a frozen file system, a connection after a departed reader waited for over 12 s in 2 of 3 cases. 7483bd7 does the same.
2. A killed reader whose read hangs in the host's own device may now hold up the next guest and `attach` (N1124).
3. After an upgrade into a container, a former reader that reconnects may be taken for the presumed writer as well (N1183).
4. A comparison's marker holds the spare, so on a host with no inodes a guest that connects meanwhile may be unable to write (N1126).
5. A container that is killed, and whose volume is mounted anew, has a reader presumed of each disk on a sound host (N666).
