# Finding the rooms

Can a newcomer find where a change goes from [the guide to the code](../../internal/README.md) alone? The reader was a model. It read
only the README and chose five tasks. Then it read only the guide and wrote down its guesses, and only then opened the code.

| Task | Guess | Outcome |
|---|---|---|
| 1. Add a codec | `image/piece/codec.go`, `image/publish/encode.go`, `cli/publish.go`; tests in `e2e/publishing` and `formats` | **Misled.** The first file was right. But `image/publish/pieces.go` chooses the codec, and the flag is in `cli/release.go`, which `commit` shares |
| 2. Give a job's key a quota | `platform/keys`, `cli/keygen.go`, somewhere in `origin/ingest`; `e2e/keys` | **Silent.** The packages were right, but no row said where a key's limits are enforced. They are in `keys/holder.go`, `origin/change.go` and `ingest/upload.go` |
| 3. Show each host's use of its cache on the page | `origin/dashboard` and its `page`, `originapi`, `origin/fleet`; `e2e/page` | **Silent** on the host's side, which is `node/status.go`. `origin/fleet` needs no change |
| 4. Support another NBD command | `disk/nbd`, with a test beside it and in `e2e/qemu` | The package was right. The guide named none of its 15 source files, and the place is `commands.go` |
| 5. Prefer the peer with the lowest latency | `swarm/sched/choose.go`, with a scenario; `faults` | Right |

So one guess in five was right down to the file. The guide gained rows for codecs, for what a key may do and for a host's report. Its
rows for flags, the disk protocols and the page gained file names. Then each miss got a fresh task. These are weaker evidence, since
the reader had by then seen some of the code, and had written the new rows itself.

| Task | Guess | Outcome |
|---|---|---|
| 6. Change the level of `zstd-small` | `image/piece/zstd.go` or `libzstd.go` | Right: the first |
| 7. Let a reader's key ask for a warming | `origin/routes.go` | Right |
| 8. List each host's kernel in `hosts` | `originapi/api.go`, `node/status.go`, `dashboard/view.go` and `text.go` | **Half wrong.** `dashboard/fleet.go` prints that list. It now has a row |
| 9. Change the block sizes that NBD offers | `disk/nbd/handshake.go` | Right. The largest size is a constant of `disk/device` |
| 10. Sort the farm's disks by age | `dashboard/disks.go`; `e2e/vms` | The code was right. The new row named the wrong test file, and was mended |

None of the ten changes was made, so this shows where each would start, and not all that it would touch.

## A second reader

Another model, which had seen nothing of the project, took the same steps with the mended guide. It chose its tasks from the README
alone, and four of them turned out to be close to the first reader's. So this is less independent of the new rows than it looks.

| Task | Guess | Outcome |
|---|---|---|
| 1. Give a job's key a quota of bytes written on a host | `keys/holder.go`, `ingest/upload.go`, `node/datadir/room.go`; `system/keys`, `e2e/room` | **Silent** on the host's side. The key's limits were where the guide said. But `room.go` guards the whole host's space, and one guest's writes are limited in `disk/overlay/admit.go` |
| 2. Add a placeholder to `run` | `job/command.go`, `node/hypervisor`; `e2e/run` | Right, but **one file short**: `cli/attach.go` joins the two |
| 3. Add a codec | `image/piece/codec.go` and a new file, `image/publish/pieces.go`; `e2e/publishing`, `formats` | Right, but **one file short**. The flag's file, `cli/release.go`, was named only in another table |
| 4. Show each host's version on the live page | `originapi/api.go`, `node/status.go`, `dashboard/fleet.go`, `page/page.html`; `e2e/fleet`, `e2e/page` | **Misled.** "The farm's lists of hosts" led to `fleet.go`, which serves the command `hosts`. The page's hosts are in `view.go`. Hosts already report their versions |
| 5. Prefer the less loaded peer of a rack | `swarm/sched/choose.go`, with a scenario; `faults` | Right |

Each guess had at least one right file, but only one task in five was right in every file. The guide gained a row for task 1, file names
for tasks 2 and 3, and the commands' names for task 4. Nobody has tried those mends on a fresh task, and none of the changes was made.

## A third reader

Another model chose five tasks before it had opened the guide or the code, and then guessed from the guide alone.

| Task | Guess | Outcome |
|---|---|---|
| 1. Have NBD's cache command prefetch | `disk/nbd/commands.go` | Right |
| 2. Change the order in which a host's cache evicts | `swarm/cache/room.go` | **Misled** within the right package. That file only gives space up to guests. `segment.go` chooses what goes |
| 3. Add an attribute to a pod's volume | `kube/attributes.go` | Right |
| 4. Change how long a read waits before it asks a second source | `swarm/sched/hedge.go` | Right |
| 5. Add a rule by which old images expire | `origin/catalog/retention.go`, `cli/gc.go` | Right. The rule also passes through `origin/originclient/collect.go`, to which the guide's row for a call of the API leads |

The package was right in five of five, and the file in four. The row for the cache now names both files. Tasks 1 and 4 resemble earlier
readers' tasks, for which the guide had been mended. The guesses were checked by finding the code, and none of the changes was made.

## Small bugs

Each fix has a test that failed before it.

| Bug | Cause | Fix |
|---|---|---|
| N2628 | `.box` was listed as an extension of gzip | `.box` and `.ova` name an archive under any packer. A packed OVA had the same fault |
| N2630 | Without a log, every silent peer counted as an origin | The page calls it "origin or witness", and the suggested commands have `OTHER_ORIGINS` in its place |
| N2631 | Other columns took all the width. The images' table was cramped even at 1,920 pixels | Cards are used up to 1,180 pixels, and names get more of a table |
| N2632 | What works was tried every 2 s, but the problems were live | A member's own problem cancels "changes work" at once, and a lost majority also cancels the others' word of it |
| N2633 | The time ran from the end of the check-in, which follows 7 s of silence | It runs from the last bytes on the connection |
| N2634 | A witness had an origin's complaint about an origin that it could not reach | Only origins have it |
| N2635 | Boots whose clocks had stopped counted as short ones | The median leaves them out, also those that were really cut short. Those on a missing host have their own count |

For N2633, the first idea was the time of the host's last report. But an idle host reports only every 30 s. With the fix, a real node
that had been paused for 15 s showed 17 s, against 10 s before. The figure can be up to 3 s too long, which is the time between pings.

Two lags remain. For its first 2 s, an origin lists no other member. When a majority returns, another member's old complaint can stay
on the page until the next round of asking.

N2616 was reproduced, and stays open with a script. A fix must let a running node change its address, as must that of N2615.
N2614 was the same bug as N2760. Two idle origins exchanged 2,287 packets a second with 0.6.0, and 147 after that fix.

## Five words

| Word | Its other uses | They are now |
|---|---|---|
| Seal | A hash in a pack's row; the cache's checksum; finishing a pack | Attestation; package `quicksum`; `finishPack` |
| Lease | A follower's loyalty to its leader; the kernel's `F_SETLEASE` | `loyalTicks`; a *file lease*, which is the kernel's own term |
| Witness | Hosts that set a pace, suspect a neighbour, or answer a ping; evidence of a date | Backers, accusers, second opinions; evidence |
| Receipt | When each origin last heard of a host's VMs; old names of watermarks and check records | `Heard`; their present names |
| Ledger | `host.json`, in tests | Its own name |

The node's route `/lease` keeps its name, since a file's server of 0.6.0 calls it.
