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

## Still open: the slow link

The fix ends the distant member's case, and only narrows the slow link's. That script held in at least two runs after the fix, and failed in two, each beside other scripts.
In those the origin had no seat after 60 s, and had been sent 72 and 77 MB for a log of 4 MB. So it is the product that goes round in circles, and not the script that is short of time.
The remaining cause is not known. The next thing to try is having a waking member fetch the log from one other only. `test/known/n1616-*.sh` shows it, with the same load and limits.
