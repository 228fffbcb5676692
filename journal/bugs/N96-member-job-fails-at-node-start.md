# N96: a member's job failed as the node came back

## Who found it

A model tester, working on the jobs part.

## How it showed

Of 60 jobs that waited for a restarting node, some exited 1 with "only root ... may control it".

## Cause

`control.sock` had its name before it had its group.

## Fix

It is bound as `control.new`, handed over, and renamed.

## Test

`TestTheControlSocketHasItsGroupBeforeItHasItsName`.

## Cost

None.
