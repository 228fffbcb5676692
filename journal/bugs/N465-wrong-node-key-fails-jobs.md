# N465: a node with an old key failed jobs with 1

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

Every `run` there looked like a failed test, so no pipeline moved the job.

## Cause

A refused handshake is not worth retrying for the key's owner, and the API passed that verdict on to a caller who uses no key.

## Fix

It counts among the host's failures, which exit 75.

## Test

`TestAHostWithTheWrongKeySendsJobsAway`.

## Cost

None.
