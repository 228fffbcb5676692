# X116: a removed name comes back after a lone log is lost

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

A name that was removed just before the log was deleted was live again afterwards.

## Cause

The tombstone was written by a timer.

## Fix

A lone origin writes it before it answers.

## Cost

One more sync for `rm`.

## Test

`TestALoneOriginHasTheTombstoneWhenItAnswers` and `fixed/x116-removed-name-comes-back.sh`.
