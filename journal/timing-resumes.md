# What a resume's time goes to

## The problem

The first figures of [snapshots](snapshots.md) were single runs on four crowded cores. The storm had never run at its full size, the origins
seemed to send 2.68 copies, and no real guests had shown that they share memory. [The performance page](../docs/performance.md#snapshots) now
has runs on 32 cores. There were two series of three, on different VMs. The first was shortly before 399a73d4, and the second at 2e041faf.

| Case | Target | Measured |
|---|---|---|
| A warm host | 1.2 times local files | **Missed:** 1.30, 1.33, 1.28; then 1.31, 1.34, 1.36. The earlier 1.21 had much the same gap over a slower baseline |
| The same, beside another clone | The same | 1.26, 1.28, 1.30; then 1.19, 1.27, 1.20 |
| An empty host | 1 s more | 0.17 to 0.21 s more than local files, and 0.59 s at most for a snapshot's first start |
| 32 guests | One copy of what they only read | 72.2 MB on the host, where the largest single mapping had 71.5, in one run |
| A storm of 640 | A quarter of the boots' time | **Missed:** 0.99, 1.55, 0.98; then 0.85, 0.85, 0.78. On local files it is 1.3 to 1.8 |
| The same | 1.1 copies from the origins | 1.04, **1.82**, 1.10 of a host's bytes; then 1.02, 1.01, 1.01, and 1.13, 1.01, 1.01 at 399a73d4 |
| The next release | Its new bytes | 6.3 MB for the disk, and 29 to 30 MB for the snapshot, where the first took 49 to 52 |

## The 2.68 copies were one copy

The first guess was that starved hosts hedged. But a second run gave 2.68 again, and so did one with a quarter of the guests, and hedges
are never so exact. The benchmark divided the origins' bytes by one host's. It now also prints the image's size: the origins had sent
123.8 MB of an image of 123.5.

With emulation's think times a host's guests are quiet for long enough that it places its share, and a rack's shares are the whole image.
The boot's storm hid that. Its image of 58 MB is under an eighth of the node's memory, so each host took all of it, and the ratio was 1.00.
Nothing was changed, since placement is meant to do this.

The full storm's 1.82 was not traced. It was the slowest run, in which the VM's processors waited 211 s for its host's, and its 74 MB are
still less than the image.

## A warm resume

These are medians of 15 starts on four busy cores, from timestamps in a trial build. The guest answered after 361 ms, and after 281 from local files.

| Step | ms |
|---|---|
| `run` starts and parses its flags | 9 |
| The attach, and the parts' mount | 4 |
| The guard and the keeper start | 14 |
| The stand-in starts and gets its arguments | 8 |
| QEMU builds its machine, as it does for local files | 40 |
| The check of the disk, and 35 QMP calls that describe the machine | 18 |
| The state loads, as it does for local files | 8 |
| The guest runs until it answers | 260 |

So 53 ms pass that local files do not need, and the target allows 52 in all. That is this design's floor, even if page faults were free.
In one start the guest caused about 280 reads, of 30 MB, and the node spent 12 ms on them. Beside another clone, whose pages are cached, the answer
came up to 13 ms sooner in the first series, and 20 to 42 ms sooner in the second. So faults through FUSE are the smaller part of the gap.
[shared-files](shared-files.md) found no gain in reading less around a fault. The order of prefetch was not varied, since an empty host meets its target.

| Tried | Result |
|---|---|
| A static, stripped build, as a release is | 331 ms against 328, in 21 starts each |
| All QMP calls sent at once, from a script | 13.6 ms against 13.3 |
| The same with QMP's `oob`, which lets QEMU read while it answers | 7.4 ms. Most calls depend on an earlier answer, so less than those 6 ms could be had. Not built |

A call's time grows with its length, by about 4 µs a byte. Reaching the target would take all of these: no stand-in where QEMU is the
command, the keeper started during the attach, and `oob`. None was built. Remembering that a command has passed the check would save
18 ms, but a wrong guess would start memory on the wrong machine.

## The storm

The target cannot be met with this recording on one machine. The replay of a boot sleeps through the 1.1 s that a guest would compute, so on
local files 640 boots cost 31 core-seconds. The replay of a resume copies 8,300 pages, and 640 cost 88. What a snapshot saves is the
processor time that the replay leaves out. With real guests, 32 clones on one empty host had all answered after 1.0 s, where one boot takes 22.

In the second series, the resumes took 7.1 to 7.5 s, against 2.2 to 2.3 on local files. Jobs and nodes used 192 to 209 core-seconds, which is
6.0 to 6.5 s of 32 cores. The first series had 12.9, 17.6 and 10.8 s, with boots of 13.1, 11.3 and 11.1, on a VM that often waited for its host.

A profile of 16 hosts found two things that grow with the number of jobs:

| Cause | Change | Result |
|---|---|---|
| Each job read the whole table of mounts once for every share on the machine, to find dead ones | It now looks up only those that nobody holds (2e041faf) | Beside 40 shares, a `run` costs 24 ms of processor time (23 to 25), from 32 (30 to 34). The last of 16 starts after 133 ms, from 173. In the full storm, the gain is within the noise: 7.5, 7.2 and 7.1 s, against 13.0, 7.3 and 7.7, of which the first was that VM's first run |
| A host's jobs join a share one at a time, and poll its lock each millisecond. On overloaded cores, 96 joins polled 5,700 times and waited 98 ms on average | A trial build skipped the lock for a share that has a holder. That is unsafe, but bounds what a shared lock could gain | 16 starts took 157 ms either way. Storms of 5 hosts took 3.3, 3.5 and 3.5 s, against 3.6, 4.1 and 3.5. Not kept |

## Unexplained

In the first series, the next release's first job took 11 to 14 s instead of 4, and the job of the boot before it took 6 to 9 s.
The runs went side by side, so those were the same seconds in all three. The second series began its runs 20 s apart, and showed neither.
Nor did two runs on four cores. So the cause was probably that VM.
