# N245: the runbook's rollback stopped with an origin down

## Who found it

A model tester, working on the operator part.

## How it showed

Under `sh -e`, its first line, `tags latest`, exited 75, and the tag never moved.

## Cause

The runbook was wrong: that exit code rightly says that the list may be incomplete.

## Fix

The line accepts 75.

## Test

`TestTheRunbookRollsBackWithAnOriginDown`.

## Cost

None.
