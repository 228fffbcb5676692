# N1728: the cloud-init example hangs on an image that it committed

## Who found it

A model tester of the clients and connectors.

## How it showed

The guest skipped the test and never powered off, so the job waited for 30 minutes.

## Cause

Every seed had the same `instance-id`, for which cloud-init had already run.

## Fix

Each seed gets a random ID. The guest also removes the earlier job's `/results`, which would otherwise come out as its own.

## Cost

None.

## Test

`test/known/fixed/n1728-*.sh`.
