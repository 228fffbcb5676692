# X37: a node took 203 MiB of a budget of 192 in CI

## Who found it

`TestANodeKeepsToItsMemoryUnderManyBusyDisks`. A model that wrote neither the test nor the fix judged it afterwards, from the commits.

## Verdict

The system was wrong, and the system was fixed. 3403794 counts threads and the heap's next growth, and 3165c82 sets aside what can be
taken between two looks. The test kept its limit and its load, and gained a smaller budget. Nothing needs restoring.

3165c82 also changed expected figures in `internal/node/memory/keeper_test.go`. They follow the larger reserve, so each allows the node
less than before.

## Cost

A node on a small budget keeps fewer decoded pieces.
