# The history check, with a log

A model that did not write [the log](../../internal/origin/catalog/doc.go) adapted [the history check](../../test/history/README.md) to it, and ran it on
real processes. No run showed a stale tag, a name with two digests, a lost name, a failed command that was made, or an image freed under a disk.
Five faults of availability or wording turned up. All five are fixed.

## What changed in the check

The old rules compared pairs of commands, and excused a stale tag with a warning, a move that was lost with a disk, a failed move that took effect
at any later time, a `verify` that sought images for unknown hosts, a name removed under a VM that was attached during a fault, and any exit 75 of `attach` during any fault.
All of these excuses are gone.

| Promise | How it is judged | Planted bug that is caught |
|---|---|---|
| Reads and moves of a tag are linearizable | Porcupine, with what `tag` says the tag was, and with refusals of `rm` | An origin answers before it has woken; a move is dropped |
| An unknown move never overtakes a later one | The tag's state has the start of its latest move | A late request is not void |
| A name has one digest, and a confirmed one is never "not found" | Porcupine: free, live, removed | A name is bound twice; a binding is dropped |
| A removed name comes back only unconfirmed | The same | An origin answers before it has woken |
| A failure that is not marked unknown has changed nothing | Such a command has no step, so the next lookup shows the change | A refused move and a refused `rm` are made |
| No image is freed under a disk | `gc --grace 0` in the random runs, and an exact twin of a host with the default grace | No trash; a replaced origin spares nothing |
| Names attach while an origin is up, and changes go on with a witness | Exit 75 needs a reason in the record of faults | Names wait for a majority; a move needs every origin |

The first model of an unknown move only ended its time with the next move's. The planted late request passed, since it fitted in just after
that move. The state now says which commands are void.

Random faults last 3 s and an attach waits 10 s, so they seldom test availability. The staged scenes keep a member down until the commands have ended.

## Runs

All ran on 8 cores that other work shared. The counts cover four default runs of the large farm, one harsh run, and eighteen runs of the farms with no guests, of 1 to 8 minutes each.

| Judged | Count |
|---|---|
| Faults | 914 |
| Attaches by tag | 7,776 |
| Moves of tags, and those with an unknown outcome | 5,046 and 748 |
| Publishes and commits that succeeded, were refused a taken name, or had an unknown outcome | 2,732, 1,303 and 360 |
| Commands cut off by a signal | 2,685 |
| Attaches of removed names | 2,613 |
| Attaches of names, confirmed attaches, and changes, each with a member down | 2,557, 2,785 and 2,905 |
| VMs that met a `gc`, and those on removed images | 1,894 and 125 |
| Guests' reads | 2.1 million |

Three of those runs failed, on the faults and the wrong rules below, and so did the harsh one. A second harsh run, seed 655208392, is not in the counts.
It passed: 58 faults and 2,113 VMs in 14 minutes, and no read with a deadline took over 1.4 s.

The whole package took 6 min 38 s beside a harsh run. It builds its two binaries once, and the mishaps run side by side, which pays for the new farms.

## Faults in the product

| Fault | How it was found | State |
|---|---|---|
| With one origin hung, one brief refusal by the other made an attach wait until it failed, although that origin had recovered | Reading `gather`, then a staged scene | Fixed: a refusing origin is asked again meanwhile |
| `attach TAG` exited 1 with "was removed" if the tag moved and its old image was removed while the answer was on its way | Reading, then a staged scene | Fixed: it looks the tag up again |
| A publish that was interrupted as its name was bound exited 0, and `tag` then exited 75 for up to 2 s | A soak, seed 388493163 | Fixed: it still tells the origins to record the image |
| A command that met a waking origin said that it did not name that origin, and advised `forget` | The errors of a soak | Fixed: it waits for the origin |
| The pauses between an attach's lookups double without limit, so the last comes at 6.4 s of its 10 s | An attach that failed 3 s after both origins were back | Fixed: they stop growing at 0.5 s |

One more is open, and came from a test of `origin` that failed once on a busy machine. After a `forget --force` 40 ms into its start, the survivor still listed its own
old address as another origin, and refused a publish. The likely cause is that `forgetMember` reads its own address before the member has found it.

## What two cores found

The whole check failed once on 2 cores, with seed 282108854. Eight repeats of that one farm, on 2 cores each, failed twice, and for two causes.
Both were the product's, neither lost data, and each has a test that fails without its fix.

| Bug | Cause | Fix |
|---|---|---|
| `gc` exited 1 and asked for `verify`, on a store that `verify` had just passed | A pack that was cut short stays until a `gc` finds every image whole. Beside it, a page that the copier has yet to bring looks like a lost one | The origin fetches that image from a peer, and `gc` goes on. If no peer has it, `gc` still refuses |
| `attach --confirmed` exited 75 after 0.5 s, while the members elected a leader | It had a name's short wait, which is meant for boots that take an unconfirmed answer | It waits as a tag does |

The first failure looked like the refusal of a damaged store, which the check already allows during that fault. Widening the allowance would have hidden
both bugs. Repeating one farm with `-seed` and `-logs` on few cores took a minute, and is the way to chase the next one.

After those fixes that farm passed 5 of 5 times, and all the members' farms passed 10 of 10 times with new seeds, on 2 cores each. A whole run on 8 cores
beside them failed, with seed 234380458. An image under a VM was removed while one origin's record of it was damaged, and that origin was killed a second later.

| Bug | Cause | Fix |
|---|---|---|
| `gc` reported an image as freed under a VM. Its pieces were kept | One list both named the freed images and chose the records to delete | A record that goes only because it is unreadable is not reported |
| `verify` exited 75, since no origin listed the image whose record was damaged | The store had no tombstone yet | It asks the origins whether the name was removed |

That fix of `verify` was wrong at first, and a tester who had not written it showed so within three minutes. It passed over every removed name, so
it exited 0 on a store whose pieces were damaged under a VM that this origin had not heard of. It now mends any image that the farm keeps.
The tester's smaller findings are open: `verify` once counted an image twice; `gc --dry-run` may fetch a pending copy; the refusal of
`--confirmed` begins "no origin answered" although one did; and an image whose record was damaged on every origin is not freed at once.

The check draws a new seed in every run, so it can go on finding such bugs in CI. All four followed a `damaged disk` fault or a leader's pause by seconds.

## Where the check was wrong

Each of these failed a run, and the rule or the harness was changed.

- `gc` rightly exits 1 on a damaged store until `verify` has run.
- `tag` of a name whose publish was killed after its binding exits 75 for up to 2 s, until an origin has finished that publish.
- With one origin down, `attach` of a word that means nothing exits 75, although a majority has confirmed "not found". A host wants that from every origin,
  in case one has begun another farm. A job with a typo therefore retries until the origin is back.
- In the harsh run, a witness's fault waited for both origins, of which one was away for 150 s.

A store that has lost power may now lack a tombstone or an image's record, since the log has the word on both. The check wants the pieces there, and wants records and tombstones once `images --check` has passed.

## Not checked here

Two members that lose state at once, and so receipts; `forget` of a member; `publish --store` beside a failing farm; upgrades; a witness's full or hung disk; and how soon changes resume.
