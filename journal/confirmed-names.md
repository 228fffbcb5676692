# A bare name needs confirming

## The problem

Promise 7 says that a removed name never comes back, and it had an exception: if the log could not confirm a name, the host or one
origin gave it as it last knew it, with a warning. Three wrong answers came of that default, each with a script that showed it on 7247799c.

| Bug | What happened |
|---|---|
| X117 | A host that was off during an `rm` booted the removed image while no origin answered |
| N2605 | An origin that was off during an `rm`, and the first to start after a power cut, gave the image to `export` and to a new host |
| X9 | An origin whose store `publish --store` had refilled gave a new host other bytes under one of the farm's names |

Nobody reads a warning in a job's log. `--confirmed` refused all three, but only for those who knew to ask, and `export` did not have it.

## The rule

A lookup does without the log only if the user has given a digest or `--stale-ok`. That is one function, `originclient.MayBeStale`.
A query says whether a stale answer will do, so an origin waits out an election for one that will not, and its refusal names the silent members.

| Path from a name to bytes | What it does |
|---|---|
| `attach`, `run`, standalone runs, the libvirt hook, the API | All go through the node's resolver, which has the rule |
| `export`, `warm`, `warm --farm` | They have the rule too, and gain `--stale-ok` |
| `publish --base`, `--parent`, `commit`, `tag` | They had always asked the log |
| `inspect`, `images`, `tags` | They had always exited 75 if the list may be out of date |
| Placing, and a host's part in a farm's warming | They name a digest |
| `--resume`, a repeated `attach` of a name, running guests | The disk has its bytes, so they need no origin. A repeat by tag still does, since the tag may have moved |

It deleted the node's four levels of fallback and its wrapper that took an answer and then gave it back. What is left is one question, whether an
answer may be stale. It also deleted `export`'s own warning, two rows of the README, and an exception to promise 7.

## What failed on the way

- **Refusing in the node, after the lookup.** That was the prototype, and how `--confirmed` worked. By then the host has noted the answer as a name
  that it has used. From reading the code, in X9 it would refuse the wrong bytes once, and the farm's own image ever after, as other bytes under a used name. The
  client now refuses first, and `TestAStoreThatHasYetToJoinTheFarmGivesNoName` attaches the true image afterwards.
- **A pair's survivor confirms a word only if no uncommitted entry touches it**, and the second stage of a publish counted as touching its name.
  An origin that died at that moment would have stopped every boot of a release that guests were already booting. A live name keeps its digest, so binding it again no longer counts.
- **N2842.** A cut-off `gc --keep-last` likewise counted as touching every name, so a tester stopped all boots by name by killing one of a pair during it.
  It now touches only names that are old enough for its rule. That count includes commits, since an earlier uncommitted entry may make releases of them.
- **N2720.** A lone origin gives an image from `publish --store` unconfirmed while its log cannot take the name. My first form, 65a12e89, fell through
  from there to "not found", which no job retries. It now says to try again.
- **Tests that passed for a new reason.** A test that a lone origin does *not* give some name passes trivially once no bare name is given. So I ran the
  scripts that stop an origin with a build that noted each refusal, and gave `--stale-ok` to those that meant the unconfirmed path. The origin's own tests of names all ask for a stale answer.

## Weighed, and not built

- **Delete `--confirmed`.** For a bare name it now does nothing. It still has a digest or an existing disk confirmed, and overrides a config file's
  `stale-ok`, which costs four conditions. Without it a script of 0.6.0 would break, and gain nothing.
- **Never give a proposal, even under `--stale-ok`.** A host cannot tell a refilled store from the first store of a new farm, and also hears such names in
  announcements. That would take two more special cases for a user who has asked for an unconfirmed answer. The manual says what they may get.
- **Confirm without a leader.** See below.

## What it costs

Milliseconds for `attach` of a name with default settings, including the command's start. Each run attaches five times under each fault.
7247799c and 65a12e89 took turns, three runs each, which overlapped on four cores of a busy machine. Ranges cover all runs.

| The farm | 7247799c | 65a12e89 |
|---|---|---|
| A pair, healthy | 16 to 39 | 18 to 47 |
| A pair, one killed | 15 to 27 | 15 to 21 |
| A pair, one paused | 67 to 80 | 66 to 86 |
| Three members, healthy | 17 to 29 | 14 to 25 |
| Three, an origin killed | 15 to 33 | 12 to 28 |
| Three, an origin paused: the first attach | 67, 72, 515, 520, 526, 528 | 733, 734, 767, 884, 926, 941 |
| The same: the second | 68, 71, 273, 331, 338, 367 | 65 to 73 |
| Every member off | Boots, in 16 to 27 | Exits 75 after 10 s |
| Only one origin has restarted | Boots, in 321 to 339 | Exits 75 after 10 s |

The last two rows are the price. X134 now stops names as well as tags, and so does a restore until its loss is accepted. A new pair must have met once before either can confirm alone.

**The second after a pause is Raft's election.** Followers stay loyal to a silent leader for 0.6 s, and then campaign in turn. 7247799c had the same gap,
and gave unconfirmed names throughout it: its first two attaches add up to about the same time. The prototype took 1.07 s, which I put down to its polling from the node, with 300 ms for
each try. Now the origin waits for the election itself, and answers as soon as that ends. Tags have always had this wait. A pair needs no leader to confirm. The origin that these runs killed had
just been paused, so they do not show the death of a leader.

It could go. Every committed entry is on some member of any majority, so a follower whose log covers what a majority has just shown it, and has no uncommitted
entry that touches the word, knows the answer. That is a second way to confirm a read, with a new message, and it would have to hold across eras and
changes of seats. It would save under a second, once for each hang of a leader, so I left it. A shorter election would unseat leaders whose disks are only slow.

Small storms of six guests on three hosts, with two origins on copies of one store and no witness, all booted by bare name with no wrong or failed read:
with either origin killed or paused at the start, and with the guests started by the first attach that succeeded during a publish, with and without a pause.

## How the history check shows it

Its model now lets only an attach with `--stale-ok` be unconfirmed, and owes an answer from a lone origin only to that. Half of the workload's attaches
of names have the flag. Two new scenes remove a name while a host and an origin are off, and bring back the host alone, or both.

I applied the same changes of `test/history` to a checkout of 7247799c, and ran `-run 'StagedFaultsOfMembers/.*missed_a_removal'`. Both scenes failed, with
"gave a name unconfirmed" and "no order of the commands on removed". Both pass now. The planted bug `stale-names` brings the old rule back for one name, so that CI keeps showing it.
