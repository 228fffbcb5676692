# N833: a job that kept and then discarded its own disk was told that it had lost it

## Who found it

A model tester, working on the hosts part. It came from [N121](N121-lost-disk-not-reported.md)'s fix, and was never released.

## How it showed

A job ran `detach --keep`, `commit` and `detach --discard` within a second, and failed. `run` logged trouble, so the runbook would retry it.

## Cause

`run` knew that a job had given up its disk only if one of its looks, a second apart, saw it kept.

## Fix

The node remembers the IDs of the last 1,024 such disks, and `run` asks before it calls one lost.

## Test

`TestAJobThatKeptItsDiskHasNotLostItOnceItIsDiscarded`.

## Cost

One more call in the API. The list was at first lost at a restart, which is [N1182](N1182-restart-forgets-given-up-disks.md).
