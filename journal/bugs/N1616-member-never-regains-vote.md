# N1616: a distant or slow member never gets its vote back

## Who found it

A model tester, working on the log.

## How it showed

A witness 400 ms away stayed a learner while jobs ran, and `farm` said ok. An origin behind 10 Mb/s fetched the log for ever.

## Cause

A learner had to have the very latest entry, and lost its seat if it had not woken within 5 s.

## Fix

It needs only what was applied up to 2.5 s ago, and keeps its seat while it answers. A member with no vote has a problem, and fails `images --check`.

## Cost

Just after its promotion a distant member can delay a commit by a round trip. A member with no log, or one from before the others' last snapshot, still fetches the whole log from each of them.
It fetches it again if they compact theirs past that copy meanwhile.

## Test

`TestADistantMemberRegainsItsVoteInABusyFarm`, `TestAMemberRejoinsThoughTheLogTakesLongToReachIt` and `fixed/n1616-*.sh`.

## The slow link, a second time

After that fix the slow link's script still failed in two runs of four. The origin had no seat after 60 s, and had been sent over 70 MB for a log of 4 MB. There were two causes.

- Each new entry, its own seat too, cost a waking member the whole log again from every other. It is now sent only the entries after those that it has committed, if the other's log has the same
  history up to there. It asks for that in a new field, so a member of 0.5.0 gets and gives whole logs as before.
- The leader excused a silent learner only while that was waking. One that woke on the other voter's reply, while its call to the leader was still fetching a log, lost its seat at once, and began again.
  A learner now keeps its seat while it answers the leader's calls.

`TestAReturningMemberIsSentAWholeLogOnlyIfItHasNone` and `TestALearnerThatAnswersKeepsItsSeatUntilItCanCallTheLeader` run in simulated time, and both failed before.
