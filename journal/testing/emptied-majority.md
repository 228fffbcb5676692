# An emptied majority, and a second reading of four fixes

The tester was a model. It had under half an hour, on a crowded machine. It wrote the fix of N2802, and had not written the other four.

## Finds

| ID | What happened | Outcome |
|---|---|---|
| [N2802](../bugs/N2802-emptied-majority-takes-stale-log.md) | Two emptied members took the log of one that had been away, and confirmed its old tag | Fixed |
| N2930 | An emptied member that restarted before it woke no longer counted as emptied | Fixed with N2802 |

With no mark, all 40 seeds of `TestAnEmptiedMajorityNeedsTheOperator` fail. With a mark and no saved `emptied`, the 20 that have a restart fail.

## What held

- **N2801, on the simulator.** `TestAStoppedStoreThatStartsInTwoPlacesHasOneVote` cuts a pair after each of the first 120 calls from the start of a stop, for the leader and for the follower, and then
  reads the original while a copy takes changes. All 240 runs held, and the vote moved in 28. With a bug planted that lets a member read alone in an open seat, 16 failed.
- **N2801, on real processes,** once each. A pair was upgraded from 7247799c with clean stops, and each member then gave the tag alone. A stop beside a paused voter took 2 s, and that voter gave the tag once it ran again.
  Both were stopped at once, and went on. A copy that started after its original had returned and been cut off got no vote, and asked for `replace`.
- **N2842, by reading only.** An image's age is never more than the one that `mayRetire` uses, a name that is bound later has a number beyond the rule's, and it counts more later images than `replaced` does.
- **N2803, by reading only.** The other origins' failures are only text, so none can pass for a final answer.
- The history check's random faults empty one member at a time, and wait for its vote. So none empties a majority.

## Not tried, or left as it was

- **N2800** has a short gap, seen only by reading. A revocation is confirmed once `keys.json` is saved, and the log is saved just after. A kill between the two, and then a copy written back in place, would go unnoticed.
- A backup's mark, unlike an emptied majority's, is taken by the other members only if those that answer are a majority. A stale member that has stayed awake, and hears the restored member but not the emptied one, may not take it. That too was only read.
- `backup --unconfirmed` of a member that is emptied and has yet to wake.
