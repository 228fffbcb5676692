# The parts of the origin

## The problem

At 7247799c the type `Origin` had 226 methods in 45 files, and about 50 fields. Any method could reach any field, so the census kept the
notes of unread uploads, the log's struct kept the store's tombstones, and the health report kept the copier's counts. Three pieces of
work were about to change it at once: quicker publishing, bookkeeping that does not grow with the store, and hosts on real networks.

## The cut

It was chosen by listing the files that each of those three would edit, and putting no two lists in one package (acfd18d1).

| Package | Subject | Lines | Methods on its type |
|---|---|---|---|
| `origin` | Its part in the log, lookups, changes, `gc`, health, and the joining of the rest | 2,726 | 115 |
| `ingest` | Uploads, leases, lending, rereading and the finishing of publishes | 1,142 | 43 |
| `fleet` | Check-ins, clashes, roll calls, departures and missing hosts | 996 | 32 |
| `replica` | The census, the copier, the scrub, and supplying pieces | 894 | 34 |
| `shelf` | Records and tombstones | 350 | 17 |
| `announce` | What hosts hear of images | 122 | 4 |
| `serve`, `chores`, `precedence` | Requests, goroutines, and yielding to guests | 310 | |

Each of the five parts has a `Config` that lists all that it may use, and names the methods of the log that it needs in an interface of its
own. No part imports another, which the linter enforces. `parts.go` joins them.

## What was weighed

| Option | Why not |
|---|---|
| Three packages only, as the review proposed | By count it left about 130 methods. The records and tombstones also need the log's proposals, which the replica does not. |
| One struct of shared services, passed to every part | It moves the grab-bag. Nobody could tell from a package what it depends on. |
| Rereading in `replica`, where the census had it | Rereading is what a publish waits for, and the census is what grows with the store, so two of the three changes would have met there. |
| Lenders in `replica`, since they supply pieces | A lender lives and dies with a lease. |
| The log's part as a package too | Lookups, changes and health all read its receipts, and its rules were being changed at the time. It is the next cut. |

Two ties remain. The replica calls one hook of the uploads before it writes a record, since the copier can record an image that is only
bootable. And an image counts as held only if the replica has it whole and the uploads have read it, which `held.go` joins.

A *lease* is now only a publish's claim against `gc`. The origin's record of an upload under way had that name too, and is a `publish`.

## What went wrong

- Reaching the origin's context through the configuration made every second line too long. Each part now keeps it in a field.
- Four tests had taken a private lock or semaphore to stall the origin. They now use a part's own seams: an `Others` that never yields,
  a slow load, real leases, and a second `Uploads` on the crashed disk.

## The cost

No behaviour changed. The package's tests pass, also with `-race`, and the history check still catches the planted bugs that moved.

These are the benchmarks of `internal/origin` just before and after the cut, in turns. 7247799c has another test network, so its figures
cannot be compared.

| | Before | After |
|---|---|---|
| Median of 800 attaches at once, on a quiet machine (ms; each the median of five) | 159, 126, 166 | 148, 137, 149 |
| The same on a busy machine, single runs | 87, 97, 76 | 117, 98, 102 |
| An empty origin copies 1 GiB, on the busy machine (MB/s) | 152, 160, 166 | 166, 146, 177 |

Ten more pairs on the busy machine gave medians of 97 and 120 ms, which looked like a real loss. Nothing on that path had changed but a few
pointers, and the quiet machine showed none.
