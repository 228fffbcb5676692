# Testing teams, and why a storm is slow

The tester was a model. It tried [teams](../teams.md), [the storms' verdicts](../why-a-storm-is-slow.md) and `run --timeout` on farms of real processes, on four cores of a very busy machine.

## Finding five things from `internal/README.md`

| To change | Where the page led | Right? |
|---|---|---|
| The characters that a name may have | `origin/catalog/names.go` | No, they are in `image/store/record.go`. The page now says so |
| The columns of `images` | `cli/images.go` | Yes |
| What `run --timeout` does | `job/verdict.go` | Only in part, since it had no row. It now has one |
| Who may open a shared folder | Nowhere | No. A row was added by other work within minutes |
| When a key is due | `platform/keys` | Yes |

## What broke

Each is fixed, and has a test.

| Bug | What happened |
|---|---|
| N3560 | **A team could read another's early image.** An origin asked every early publisher for each piece that it lacked, and a hash is enough to read a piece. A team that only listened heard all that the other's guests asked for. A team is now asked only for the pieces of the index that it has readied |
| N3561 | A team's disk with a part of 700 MB was refused, if another team had once had that disk and `gc` had freed it. The origin remembers 4,096 questions, and the part's pushed out the disk's. The command now asks for each file's root again at the end. Remembering every question would have let each of 256 leases grow without a bound |
| N3562 | A team could not read a leaf of its own image with parts, once another had published exactly that leaf's bytes |
| N3563 | **`run --standalone` of a snapshot hung for ever**, in both of the first two runs. `os.Open` adds a file to the runtime's epoll set. The kernel holds that set's lock while it asks the FUSE server, which was the same process and waited for the set. Afterwards 62 runs of 62 ended |
| N3564 | A team's snapshot of a small image with parts was refused, if the disk was unchanged and was also another image. The commit kept the disk's root as a leaf, and so never showed it |
| N3565 | Once `gc` had removed a release's parent, a look at the farm dropped the parent's storms. A boot of 4.1 s, after ones of 0.2 s, was `ok` |

## What held

- Two teams each published the same 100 MB as a third owner: plainly, as overlays, with `--base`, `--early`, `--warm`, `--part`, a builder, a pipe, `--codec`, and `--min-origins` with an origin down.
  They also published the same new bytes at the same moment, committed, made snapshots, tagged, rolled back, exported and ran standalone.
- No command gave another's image or its name, with or without the digest: after `gc`, a restart and a restore alike.
- On a host, another user could not open a shared folder, a `--file`, or a kept or running disk, and each call of the node that was tried on another's VM refused or hid it.
  Only root could mount on that machine, so a folder that a user has mounted was not tried. A refusal names the VM's user, and the mount table has the start of a digest. Neither opens anything.
- Commands of 0.6.0 with a contributor's key commit to new origins, changed or not, from old and new hosts. An origin of 0.6.0 refuses a reader's or a publisher's key with a prefix.
  It lets a contributor's read everything, as it always did, and the manual now says so.
- With one of two origins held to 2.5 Mb/s, the hosts went to the other, and the storm was `ok` in 1.1 s. With the other at 20 Mb/s too, it was `slow: origins`.
- QEMU with four vCPUs was `ok` in 21 s on four cores. On one core it was `slow: processors`, with 60% of the time.
- The storms outlasted a TERM and a KILL of the origin.
- A job that timed out never made its `--commit`, even if it exited 0 on TERM. `--commit-on-failure` and `--keep-on-failure` kept its writes.

The script `blames-starved-host` failed under `nice -n 19`, where its guest and the rival had equal shares. It now sets the rival's priority. Three of the scripts also depended on the machine's disk, and now use tmpfs.

## What a prefix costs

Random bytes went to one origin on tmpfs. The keys took turns, and the next release differed in 1 MiB. The differences are within this machine's noise. Slow links were not timed, and there a team also goes without recipes.

| Publish, s | No prefix | A team |
|---|---|---|
| 16 MiB, new | 0.22, 0.21, 0.37 | 0.21, 0.21, 0.23 |
| Its next release | 0.10, 0.10, 0.15 | 0.10, 0.09, 0.10 |
| The next, `--early` | 0.13, 0.11, 0.15 | 0.13, 0.13, 0.17 |
| 1 GiB, new | 5.25, 4.91, 5.32 | 5.06, 5.66, 6.68 |
| Its next release | 0.62, 0.75, 0.75 | 0.66, 0.73, 1.11 |
| The next, `--early` | 0.72, 0.70, 0.78 | 0.67, 0.65, 0.90 |

## A second reading of bb8ca5dd

Both faults were found by reading, and neither was made to happen on a mounted file. A unit test checks the new rule.

- N3566: a write was answered once the dropper slept and no read of the *write's* pages was unfinished. But the dropper may sleep at an earlier drop, behind a slow read of other pages.
  The written page then stayed cached and marked as stale, so a later store to those bytes was left out of its write-back. The rule now goes by the pages that the dropper is at.
- N3567: direct reads counted as reads that the dropper may wait for, although they lock no page. An unbroken stream of them could keep a writer from its answer.

One doubt remained: if a store and a buffered write change the same bytes at the same moment, the cache may keep the store while the disk has the write.
It was right, and [is fixed](../how-a-file-ends.md#n3720-and-n3721-a-store-during-a-buffered-write).

## A second reading of N3560 to N3564

A model read the five fixes, and found no fault. It made no new experiment for them.

- N3560: a team's lender starts with an empty list before the origin can see it. The list has only 64 bits of each hash, but a team would have to know those already.
- N3561: the roots are asked for in one call, and only the few pages of the join follow.
- N3562: `hasPage` follows only rows of pages, each of which `CheckImage` has judged. It never follows a leaf's data.
- N3563: `os.NewFile` adds no descriptor that blocks to the epoll set.
- N3564: a disk of several leaves has a root above them, which a commit always builds anew. So only a disk of one leaf needed the rule.

The slice of N3562 can still have another team's commit refused. That is [N3722](../teams.md#what-remains), which is open.
