# N1799: a leader that takes no calls stalls the farm

## Who found it

A model, when a new test for [X91](X91-rejoining-origin-holds-up-changes.md) failed now and then. 0.5.0 has it too.

## How it showed

The leader of three could call the others, but they could not call it. It stepped down, and nobody was elected, so tags and changes failed for as long as that lasted.

## Cause

A follower put off its campaign at any message from its last leader, even that member's request for votes. The first voter asks sooner than the others' timers end.
The simulation's cuts also lose the replies, and so had not shown it.

## Fix

Such a request no longer counts. It costs nothing.

## Test

`TestALeaderThatTakesNoCallsIsReplaced`.
