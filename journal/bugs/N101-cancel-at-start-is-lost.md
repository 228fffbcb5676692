# N101: a cancel as the job started reached nobody

## Who found it

A model tester, working on the jobs part.

## How it showed

TERM to the group, just before the keeper existed, left the job to start and run to its end.

## Cause

The witness was older than the command, and vouched for a signal that the command could not have had.

## Fix

The keeper is [the witness](N100-signal-to-children-swallows-cancel.md), and forgets what it got until the command has started.
`run`'s order then passes the signal on.

## Test

`TestACancelAtTheStartIsNeverLost`.

## Cost

None beyond N100's.
