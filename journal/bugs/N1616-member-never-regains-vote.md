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

Just after its promotion a distant member can delay a commit by a round trip. A waking member still fetches the whole log from each other one.

## Test

`TestADistantMemberRegainsItsVoteInABusyFarm`, `TestAMemberRejoinsThoughTheLogTakesLongToReachIt` and `fixed/n1616-*.sh`.
