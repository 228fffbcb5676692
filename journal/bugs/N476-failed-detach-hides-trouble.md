# N476: a job that failed with its host's device was told of no trouble

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

The guest got EIO and the job failed at once, between two of `run`'s looks.

## Cause

The last word on the disk came with the reply to the detach, which failed too.

## Fix

`run` looks at the disk once more before it detaches a failed job.

## Test

`TestAFailedJobHearsOfItsTroubleEvenIfItsDetachFails`.

## Cost

One more call for a failed job, which waits up to a second for a silent node.
