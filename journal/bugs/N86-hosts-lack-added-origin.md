# N86: hosts never heard of an added origin

## Who found it

A model tester, working on the operator part.

## How it showed

Origins were added and retired by the runbook, `images --check` passed throughout, and guests then got I/O errors.

## Cause

A node reads `origins` only when it starts, and the steps restarted none.

## Fix

The steps do. A host also says how many origins it names, and `images --check`, which guards every retirement, fails while one that is
up names fewer than the farm has.

## Test

`TestTheCheckFailsWhileAHostLacksAnOrigin`.

## Cost

A farm in which some hosts name fewer origins on purpose does not pass the check. Nodes of earlier releases are not counted.
