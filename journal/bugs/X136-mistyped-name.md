# X136: a mistyped name exits 75 while an origin is down

## Who found it

[The history check](../testing/history-with-a-log.md), run by a model.

## How it showed

The job retried until the origin returned.

## Cause

"Not found" needed every origin, since an emptied lone one says so too.

## Fix

An origin marks that answer as final if its farm has an ID and its log has several seats. Older clients ignore the mark.

## Test

`TestAMistypedNameIsNotFoundWhileAnOriginIsDown`.
