# The council: Raft on disks that may be old, empty or broken

## The problem

Names and tags need one order on which all origins agree. Raft gives that, but it trusts its disk, and ours get restored from backups, emptied and
copied with `cp -al`. A prototype ran `go.etcd.io/raft/v3` as it comes under such faults, and it failed 71 to 88 seeds of 100. With one added rule it failed
none of 9,000: take every start for a rollback, and repair the log from all other voters first. The prototype saved inside Raft's loop, and stalled with
saves of 1 s. It had no founding, forgetting or forwarding, and its members knew their own addresses. This entry is about those parts.
`go doc ./internal/origin/council` has the resulting rules.

## Decisions

**One mechanism for four ways to begin.** The first founding, a lone origin's growth, the forgetting of a pair's second voter and `forget --force` all
begin an *era*: one member writes a state with new seats, and everybody wakes into it. The other option for growth was Raft's own, a learner that is
then promoted. That takes saves on both disks, and two origins must answer reads straight after a start on full ones. It also leaves a lone origin that is
rolled back to before its growth with nothing to tell the two histories apart. An epoch does.

**The lowest run founds, not the lowest address.** Members may spell addresses differently, so they cannot agree on which is lowest.

**Acknowledgements wait for the disk, and nothing else does.** With `AsyncStorageWrites` as documented, a member applies an entry only after its own disk has
it, so a hung disk stops that member's reads. Instead Raft is told at once that the entry is stable, and only votes and acknowledgements are held back.
One more trick was needed. A follower that acknowledges nothing keeps being sent appends from before its commit index, which Raft ignores, so the
member trims them. A member with a bad disk therefore loses its vote, returns as a learner, and goes on answering reads.

**A waking member is answered from memory.** The design had the answer wait for pending saves, so one hung disk would have kept the others from waking.
The log in memory has all that the disk has or will have, and to take an unsaved entry from it is no different from being sent that entry by a leader.

**The proposer probes, and a probe is a real save.** The design had the leader confirm its majority by heartbeats. But an idle member does not know that its
disk is full, so the first doomed change would have waited in the log, and been made hours later. And once a command has been forwarded, its proposer can never
promise that it will not be made. So the proposer asks every voter to save, and forwards only after a majority has. The cost is a third save for each change on each member,
beside the entry and the commit index. Changes that come together share all three.

**Changes of seats are ordinary entries**, and the member calls `ApplyConfChange` itself. The leader already allows only one at a time, which is all that
Raft's own entry type would add.

**Fencing by a gate.** Runs are random and have no order, so "drop messages of older runs" cannot be done by comparing them. Each member has a number
that changes when another begins to wake. Messages must quote it, and a dead process cannot learn the new one.

**Staggered campaigns.** Each voter's timer depends on its rank, so votes are seldom split. In 200 simulated losses of a leader of three, both survivors had read and
changed again after 0.94 s at worst.

## What the simulation found

Each seed has 2, 3 or 5 members. It begins with a founding, and has 50 s of crashes, power cuts, pauses, one-way cuts, late packets, torn saves, bad disks and
rollbacks, with a forgetting in half of the seeds. Scripts cover the rest.

| Fault in the first version | Cure |
|---|---|
| A proposer that caught up by a snapshot never saw its entry, and the leader dropped its repeats as duplicates | Only uncommitted entries count as duplicates |
| Compaction up to the applied index sent a snapshot to any follower that was one entry behind | The base lags by one snapshot |
| With saves of 1.5 s and round trips of 300 ms, 17 seeds of 20 took over 40 s to recover. Probes kept the disk busy, which put off every campaign, and `CheckQuorum` deposed each leader | Only an unsaved vote or entry puts off a campaign, by twice the save's time. The leader's lease is twice the follower's. |
| A leader that committed its own removal left before it told the other voter | That voter wakes again, and so learns of the commit |
| `forget` did nothing if the log spelled the address differently | It calls the address first |
| With every voter rolled back, a member that had been away kept its other history, and woke 12,855 times | A checksum of the entries, and such a member takes the others' log |

Two more came from reading. A lone origin showed its new seats before it had saved them, so after a crash both it and the newcomer would have answered alone.
And a member could return under another spelling of its address, which the catalogue would have counted as one more origin.

With these cures, 1,500 seeds had no failure. They had 51,600 crashes, 9,500 old and 3,100 empty disks, 10,900 power cuts, 741 forgettings, 403,000 changes and
2.5 million reads. In 300 more, any number of members could be rolled back at once. That breaks promises, but no farm crashed or stayed stuck.

The same storms run the real catalogue, with a migration in half of the seeds, and with model hosts that attach, restart, are copied and go quiet. In 300 seeds, tags were
linearizable, and none of 8,000 images was freed under a disk that still had its promise. The hosts and the origin's use of the log are models, so a mistake in
package `origin` or in the `Ledger` would not show here. Switching off the grace, the noting of lookups or a host's heeding makes it fail.

A test switches off each of waking, asking every voter, confirming, the check of pending entries and saving before acknowledging, and some seed among the first
30 then breaks a promise. The spent vote needs a script, in which two candidates have slow disks. **No history was found in which the fencing is needed for
Raft's own safety**, by the simulation or by argument, now that answers come from memory. It stays because the catalogue relies on it: without it, a dead run's
proposal can be made after the new run's, and a script shows that.

Of 16,000 reads in one second, in one process on four busy cores, the median and the slowest took 0.5 and 4 ms in a pair, and 0.4 and 27 ms among three. With the leader
paused halfway, the slowest took 0.9 s (`BenchmarkReadStorm`, five rounds).

## Limits

- The aim was 1,300 lines, and it has twice that. Raft itself takes about a quarter. Finding addresses, founding and saying what is wrong take more.
- Two copies of a lone origin's store that have each been changed alone are not merged. They stay apart until the operator gives one up. [two-histories.md](two-histories.md) has the rules for restores.
- A member that is rolled back to a time when it was alone, with no peers, answers alone until another member reaches it.
- An entry that is cut off in a pair blocks its word until both are back, since neither can know whether it was committed.
