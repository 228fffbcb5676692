# N814: a replaced origin freed an image before the other had noticed the loss

## Who found it

A model tester, working on origins. It came with N624's second fix.

## How it showed

A firewall kept the survivor from calling the replacement. The replacement's half of a failed `gc` marked a name as freed, so the later row
for unknown hosts left it out.

## Cause

An origin freed images once it had called the others, but a loss is noticed only when they call it.

## Fix

A reply lists the runs that its sender has called. Until every member has called [every
other](N970-third-origin-frees-before-the-verdict.md), `gc` frees and marks nothing. It waits for 30 s, and exits 75.

## Test

`TestAnOriginFreesNothingUntilAllHaveReachedEachOther`.

## Cost

A `gc` just after a restart can wait for up to a second.
