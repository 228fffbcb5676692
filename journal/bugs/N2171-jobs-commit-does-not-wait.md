# N2171: a job's commit does not wait for a restarting node

## Who found it

A model tester, working on clients and connectors.

## How it showed

Under random restarts of the node, about one job in twenty exited 75 with its disk kept and no image.

## Cause

`run` repeated its detaches over a restart, but not the commit between them.

## Fix

Each error that a restart causes in a commit is a `node_down`, and `run` repeats the commit for as long as it waits for the node.
The job holds the kept disk, so that cannot change meanwhile.

## Test

`test/known/fixed/n2171-*.sh`, which fails without the fix.

## Cost

None.
