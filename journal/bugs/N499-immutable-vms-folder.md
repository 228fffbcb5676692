# N499: a host whose `vms/` was immutable failed jobs with 1, and was ready

## Who found it

A model tester, working on the jobs part.

## How it showed

It was a lead, and the test below is what first showed it.

## Cause

EPERM is not among the errors of a failing host, and the probe rewrites a file that exists.

## Fix

Any failure to make a disk's files exits 75. The probe also asks whether the folder may be written.

## Test

`TestAHostWhoseVMsFolderIsImmutableSendsJobsAway`.

## Cost

None.
