# N2520: a job with no verdict is published as a failure

## Who found it

A model tester listed it as [a lead](../testing/vhost-user-and-the-api.md), and another model reproduced it.

## How it showed

A job in a container exited with 0 while its node was away, so `run` exited 75. The node came back in time for the job's end, and
`--commit-on-failure` published the disk. That spent the name which the retry would need.

## Cause

The fix of [N2262](N2262-contained-job-passes-over-long-outage.md) gave such a job only an exit code, and any code but 0 counted as a failure.

## Fix

Such a job makes no commit. Its disk is deleted, or kept under `--keep-on-failure` or if the node stays away.

## Test

`test/known/fixed/n2520-*.sh`, which fails without the fix.

## Cost

None.
