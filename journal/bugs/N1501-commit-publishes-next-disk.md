# N1501: `run --commit` publishes the next job's disk

## Who found it

A model tester, working on the jobs part.

## How it showed

An `attach --fresh` of the same VM name got in between a job's end and its commit. `run` published that clean disk, moved the tag
and exited 0. The job's writes were gone.

## Cause

Keeping the disk ended the job's hold, and the commit named only the VM.

## Fix

The record of a job that commits has a `commit` with its process, from the attach on, which outlasts the keep and a restart of the
node. While that process lives, others cannot replace, resume or discard the disk without force, and it does not expire. The commit
also names the disk's ID, so a forced replacement makes it fail.

## Test

`TestAJobHoldsItsKeptDiskUntilItHasGone` and `test/known/fixed/n1501-*.sh`.

## Cost

The next job of that name exits 75 until the commit has ended. The record has a new field, which 0.5.0 ignores. A new `run` with a
commit flag exits 75 on a node of 0.5.0.

## Tried or weighed, and dropped

Checking the ID alone would give no wrong image, but would still lose the job's writes. Committing without the keep would leave the
disk writable for whatever the job left outside its own processes.
