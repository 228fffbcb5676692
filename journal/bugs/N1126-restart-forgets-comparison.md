# N1126: a disk expired at once if its node died under a long comparison

## Who found it

A model tester, working on the hosts part. It was a gap in [N823](N823-ttl-deletes-disk-under-commit.md)'s fix.

## How it showed

A commit's comparison had waited for an origin for longer than the disk's `--ttl`. The node was killed, and its next run deleted the disk.

## Cause

Only memory knew that a comparison was under way.

## Fix

It has a marker, which the next run takes for a client that has just gone.

## Test

`TestAVisitThatTheNodeCutsShortLastsUntilItsNextRun`.

## Cost

Two renames in each comparison.
