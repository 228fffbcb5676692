# N95: commands waited for ever for a stopped node

## Who found it

A model tester, working on the jobs part.

## How it showed

With the node under SIGSTOP, `run`, `status`, `detach` and `commit` never returned, and a `run` at its end ignored TERM.

## Cause

A stopped process's socket still takes connections, and calls had no deadline.

## Fix

A call that takes over a second asks for a sign of life, and gives up after 15 s without one. All but `warm` and `commit` also end
after five minutes, for a node whose disk hangs. A command's body is sent only once the node is reading (`Expect: 100-continue`),
so that a node that wakes up does not carry out a `detach` that was given up long ago. A signal leaves `run` one more second to
report.

## Test

`TestAStoppedNodeIsGivenUpAndLeftNoCommand`, `TestACallWaitsForANodeThatAnswersOthers` and
`TestASignalEndsTheWaitForTheNodeAndThePassStillCounts`.

## Cost

One more round trip on the Unix socket for each command.

## Tried or weighed, and dropped

A plain deadline of 15 s would fail a `detach --keep` that has gigabytes to sync.
