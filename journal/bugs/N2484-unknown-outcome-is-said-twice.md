# N2484: "the outcome is unknown: the outcome is unknown"

## Who found it

A model tester, in a run of `packaging/check-upgrade` on a crowded machine.

## How it showed

A publish failed before it had sent anything, and each origin's error began with those words twice.

## Cause

The log's error and the API's had the same text, and one wraps the other.

## Fix

The log's error now says that it has yet to confirm an entry.

## Test

`TestAnUnknownOutcomeIsStatedOnce`, which fails without the fix.

## Cost

None.

## Tried and dropped

Nothing else was built.
