# One log for names, tags and hosts

## The problem, and how we knew

At bd3661c each origin was a lone writer, and the catalogues were merged by hand-made rules ([catalogue](catalogue.md)). Eight known bugs could lose an
image or boot the wrong one: X1, X4, X5, X9, X10, N807, N880 and N1446. Each had a script that failed, and most had a proof that no fix existed. The proofs
were sound, but each rested on a choice of the design:

| Bug | What its proof assumed | What replaces that |
|---|---|---|
| X5 | One copy may confirm a name | A name needs a majority |
| X10 | One of two origins may write while the other answers | Reads and writes meet |
| X1, X4 | `gc` must free at once, so a copy or a rollback must be recognised | A trash after any restart, with no recognising |
| X9, N1446 | A store may bind a name | Only the log binds |
| N807 | An origin alone decides that a farm begins | The command's own list of origins must agree |
| N880 | A killed command has failed | Its outcome is unknown, and a repeat settles it |

## The options

A study weighed five designs, and built the first as a prototype. The rest were judged by argument.

| Design | Why not |
|---|---|
| **Raft, with origins and trusted witnesses** | Chosen. [council](council.md) has what Raft needed on disks that can be rolled back. |
| Raft in which hosts vote | Every host has the same key, so one of them could lead and rebind a name. |
| The merge, with unanimous changes | It closes X5 and X10, but no release could ever go out while an origin is down. |
| The merge, with a panel of hosts as witnesses | The shared key can fill a panel. |
| An outside etcd | A lone origin would need a second mode, and etcd trusts its disk just the same. |

## Decisions beyond the study

**The whole statement of each host is in the log.** The study logged only a row for each host, and kept statements in the origins' memory. But a dead host's last
word must outlast every restart, so it had to be saved somewhere, and a second replicated store was what we were removing. An origin now proposes the
statements that changed, four times a second, in one entry. `gc` is then a pure function of the state, which the simulation can run, and a dry run is
the same entry applied to a copy.

**A host heeds a list, and names its last entry.** The study had a host say "I have saved removals up to index N". After a pardoned rollback the same indexes
mean other removals, and the host would release images that it had never heard of. A removed name is never reused, so it is its own token. The release's
list of released names was the other option. With a week of trash and 1,000 hosts it would have put about 1.7 MB in the log at each removal.

**Present, or a horizon.** A host that is checked in covers every image, and one that has left covers those up to its horizon. With horizons alone, each publish
would rewrite every row, and a crash in the next 250 ms would lose the cover. My first version let the origin that lost a host supply the horizon. That was wrong:
its late word could land between another origin's report and the sweep, and uncover an image that the host had just been given. The state machine now sets the horizon itself
when it closes a row.

**Only `gc` releases.** Releasing as soon as the last host has spoken would start the 7 days earlier. But an origin may then still hold an unlogged host, and its
crash would come after the release and so not count. A sweep follows a report from every origin's present run.

**The trash's clock is in the entries.** Every command carries the time that its proposer has measured since the entry before, and that counts only if nothing came
between. A tick once an hour, as the study had, would have stamped restarts up to an hour early, and made a `--grace` of seconds untestable. Dates were never an option, since
one wrong clock would empty the trash.

**One list of 512 decisions serves three needs.** It gives a repeated command its first outcome, even if that was a refusal. It voids a command that is older than the list.
And a receipt is just a place in it. The study's receipts named the leader's reign, which would have tied the catalogue to Raft's terms.

**A receipt is signed with the origin's key.** A secret in the log was simpler, but a farm that is restored from before its founding could not have checked its own receipts.

**A loser keeps its bytes.** A store's record whose name means something else is bound as `NAME.conflict-DIGEST`, and so are both meanings of a name that
was disputed at the upgrade. That needs no state of its own, no column in `images` and no command, and `rm` removes it like any other.

**`publish --store` has no network code.** It writes its proposal and reads the verdict from the folder's own log. Asking the origins, as before, needed a key, and was the cause of N1446.
The price is that in a farm of several members the folder's origin must run.

**Tags during an upgrade.** An upgraded origin has no log until the last one is upgraded, and upgraded hosts cannot ask the old one. It gives a tag only if every other
origin's older catalogue agrees, which takes one request in the old protocol. That is the only code left that talks to an older origin. Answering from its own store with a warning was
simpler, and was X10 again.

**The trail stays.** The trash makes it unnecessary to recognise a copied host within 7 days. But the ledger's trail and machine checks protect most copies for good, and removing them
would have weakened what 0.4.0 promised to save about 200 lines.

## What went wrong on the way

The first smoke test passed but for one fault: an origin that was left alone kept its old address among the members. Others then found more, all in the glue between the log and the
store, and none in the state machine's rules. [The origin's tests](testing/origin-with-a-log.md), [the history check](testing/history-with-a-log.md) and
[a reader](testing/breaking-the-log.md) list them. The worst was a backup from while a peer was forgotten, which woke alone and gave a stale tag as confirmed. The study's rule 1 allows
that, since the log names no other voter, and 0.4.0 had refused it. A lone log now waits for every address in `peers`.

**The size was guessed wrong.** The study expected 1,900 new lines against 3,400 deleted, from a prototype of 620. The catalogue did shrink by a third, with its migration included.
But the council took 2,600 lines, for founding, finding its own address, saving off the loop and saying what is wrong, none of which the prototype had. So `internal/origin` has grown, from
12,838 lines to about 15,000. The council knows nothing of origins, and moving it to `platform` would have met the target on paper. That changes nothing for a reader, so it stays where it is.
[size-of-the-origin](size-of-the-origin.md) accounts for each part.

**The older catalogue does not list its origins.** I assumed that it did, and that a founding would therefore wait for them whatever `peers` said. It lists only the
forgotten ones, and the others are in `contacts.json`. That came out only because the fix of [X61](bugs/X61-forced-upgrade-drops-later-tag.md) did nothing.

## Costs

The judge on a fresh 32-core VM, in turn with bd3661c, at 1658a90. The first run of bd3661c paid for the VM's new memory.

| Seconds | bd3661c | With the log |
|---|---|---|
| `landing`, whole wait | 12.76, 11.28, 10.58 | 11.25, 10.60, 10.55 |
| Its publish | 4.70, 4.02, 3.96 | 4.13, 3.96, 4.05 |
| `same`, slowest boot | 11.74, 9.79, 9.51 | 10.22, 9.31, 9.62 |

So the log costs nothing that these can show. A small publish or a tag's move takes 40 to 120 ms on a disk.

`bench/tagstorm` starts 16,000 lookups by tag from 1,000 stand-in hosts in one second, against two origins and a witness, while the tag moves. These are six runs at 130bc6d. No lookup was
stale or failed.

| Halfway, the leading origin is | Slowest lookup, s | Slowest move, s |
|---|---|---|
| Left alone | 1.85, 0.98, 1.76, 1.08, 1.28, 0.94 | 0.9 to 2.1 |
| Killed | 1.51, 1.72, 1.72, 1.87, 1.87, 1.71 | 1.1 to 2.0 |
| Paused | 2.56, 2.78, 3.84, 1.60, 1.72, 1.65 | 1.6 to 2.8 in four runs; 7.2 and 7.6 in two |

In the first and third runs the VM's host withheld processors. Even with no fault the lookups queue, and the log is not the cause: alone, it confirms as many in 27 ms. The stand-ins make 32,000
HTTP requests from one process on the same cores, and I did not profile which side limits them.

A move that takes 7 s had a call open to the origin just as it was paused, and waited for the connection's ping to fail. The check for a load balancer now has one second. The change itself
is still sent to one origin at a time, and hedging it would be safe, since a repeat is harmless.

I also wanted a witness to lead, and the benchmark restarted leaders for three minutes without getting one. Campaigns are staggered by rank, so the other origin always won.

## What the log does not know

Hosts were first noted only in memory until the log took them, and the log's order was taken for age. Both lost images: see
[X100](bugs/X100-host-off-past-the-grace.md), [N1521](bugs/N1521-gc-frees-image-bound-anew.md) and
[N1522](bugs/N1522-gc-removes-newest-builds.md). [The roots of gc](roots-of-gc.md) has what else keeps an image.
