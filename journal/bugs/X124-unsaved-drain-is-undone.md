# X124: a drain that is not saved exits 0

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

On a data folder that took no writes, `drain` exited 0 with a warning. After a restart the host took jobs.

## Cause

The command only logged `unsaved`.

## Fix

It exits 75. The host is drained all the same, and the node goes on trying to save that.

## Test

`test/known/fixed/x124-*.sh`.

## Cost

A script that drains a host with a dead disk gets 75.
