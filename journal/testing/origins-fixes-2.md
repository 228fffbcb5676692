# Origins: a second check of the fixes

I am a model, and wrote none of these changes. I tested 816bbd8 with real processes, beside e6407e2 and the release, 352526e.
The first four items under "What held" and N930's check ran on a build from just before 816bbd8 landed.

## Finds

**N970 (promise 6; low to medium): `gc` frees a kept disk's image.** N814's fix is partial. A host keeps a disk through origin A while B
is off, and A's disk is lost. The operator replaces A and adds C, and a firewall drops B's calls to A. `gc` exits 75, but C has
marked the image as freed, since an origin asks only whether the others have judged its own run. B's later row for unknown hosts then
leaves the image out. It showed in 3 runs of 3, and not without the first `gc`. e6407e2 passes, and the release fails too.

**N971 (promise 6; low): a restored store goes unnoticed on a file system with no time of birth.** `placeOf` then has only the inode's
number, which the rewrites of `starts.json` reuse. On ext4 with 128-byte inodes, I restored an only origin in place once that number had
recurred, which took at most one more restart. `gc` freed a kept disk's image in 3 runs of 3, and not with 256-byte inodes. The release fails too.

## The changed tests

| Change | Verdict |
|---|---|
| The history check waits for spared images (a8fc774) | The test was wrong: promise 6 needs one sound copy. It is as strict, since it waits only for records, so N930 would still show. |
| Its operator forgets unknown hosts before `gc` (f3fe1ee) | Stricter: more images meet a `gc` that may free them. |
| It forgets them before `verify` (f3fe1ee) | The test was wrong to demand success while such a row claims a removed image that no origin has. But the new one was less strict, as `verify` never met a row. |
| It runs `verify` first (2623416) | This mends that. One narrow failure is excused, and a `verify` that succeeds must follow. I read it, and did not run it. |
| The origin's tests in a8fc774, ce49326, bb5b410 and 816bbd8 | They follow the new mechanisms and keep their assertions. |
| The node's tests in f4ece43, cd1ee03 and f6406fe | The tests had races. No assertion is weaker. |
| CI's order (f60d8bb, cc437a4, a540f77) | No test is dropped and no limit raised. `-parallel 8` lightens the load, but raises it on fewer than 8 cores. The origin's tests still time out when starved. |

I found no loss of data that the history check's changes hide.

## What held

- An upgrade of two origins and a host from the release, with `gc` and `rm` of both releases at each stage: no `forget` was needed.
- The runbook's adding (3 times), replacing, moving and retiring (twice) of origins: 11 rounds of `publish` and `gc`, and no `forget` of an ID.
- `rm`, `gc` and restarts with both stores full, also beside a program that kept filling them.
- 17 commits to three origins, with repeats, tags, three roles' keys and `--min-origins`, and with an origin down or paused.
- N930: a damaged piece that a copy reused was mended. N931's uncovered case ends as the runbook says: `verify` fails, `gc` names the ID, and all passes after `forget`.
- X9: `publish --store` refused a taken name with four roles' keys, beside a paused origin, and beside the release's origins.
- N808: four publishes of 304 MB into stores of 420 MiB, beside a loop of `gc`, were all whole.
- An earlier tester's fuzzers: 3 runs of lost origins (281 reads of kept disks), and 1 of an operator's day with an upgrade (190 steps).

## Leads

- A second run of the operator's fuzzer (seed 9712, four origins, backups) ended with `gc` waiting for three IDs. The fuzzer forgets an ID
  only once, and since N802 a forgotten row can come back, which probably explains it. I did not check that each was needed.
- NFS without times of birth probably has N971 too. A failed `statx` also gives equal places, against the comment in `placeOf`.
- A file system whose inode numbers change at each mounting would cost an only origin a `forget` at each start.
- With three origins, one that was down during a watched replacement probably asks for a needless `forget`.
- `gc` waits 30 s before it fails while one origin lacks a new one in `--peers`.

I only read the fixes of N804, N805, N807, N809, N810 and N811, and did not kill an origin at a commit's last step (N800, N801).

## Two leads, followed up

Seed 9712 passed its 127 steps once the operator forgot every row for unknown hosts after each step. Of five rows, one came back, straight
after an origin was put on a backup from before that loss. That is [N802's cost](../bugs/N802-returned-forgotten-origin-is-lost.md): it
spares images, and breaks no promise.

A host that goes back to 352526e [logs that a copy has used its ID](hosts-fixes-2.md#leads), with a full disk or without. The words are that
release's, which cannot prove the ID's secret. The host takes a new ID, its disks stay whole, and `gc` names the old ID until it is forgotten, as in
[X34](../bugs/X34-gc-waits-for-a-host.md). No way back is promised. Restarts under 352526e and the upgrade from it logged nothing.
