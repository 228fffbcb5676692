# N116: a failed data disk looked like a failed test

## Who found it

A model tester, working on the jobs part.

## How it showed

`run` exited 1, so no pipeline moved the job, and `drain`, the runbook's cure, failed too.

## Cause

Errors of the host's disk were not marked as worth a retry, and a drain needed a write first.

## Fix

The API marks every error that comes from a failing or exhausted host, in one place. A drain takes effect in memory, warns if it
is unsaved, and is saved once that works.

## Test

`TestAHostWithAFailedDiskSendsJobsAwayAndCanBeDrained`.

## Cost

None.
