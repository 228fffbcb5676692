# N121: a disk that was taken from its guest was not reported

## Who found it

A model tester, working on the jobs part.

## How it showed

After `detach --force`, or a node that came back on an empty folder, the guest's writes failed and `run` ended with no trouble.

## Cause

`run` ignored any answer that was not about its own disk.

## Fix

It reports the kind `lost` if its disk is gone or replaced, unless it saw it kept first. The node says the same of a job's disk
that was kept by force under a guest.

## Test

`TestAJobHearsThatItsDiskWasTaken`.

## Cost

None.
