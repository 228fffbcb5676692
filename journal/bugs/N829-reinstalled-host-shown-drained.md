# N829: a dead host that had been installed anew was shown as drained

## Who found it

A model tester, working on the commands of a host. It was a gap in N722's fix.

## How it showed

While an origin was down, hosts were drained, emptied, put into service, and died. That origin showed half of them as drained, so no
alert fired.

## Cause

Both IDs of an address had changed, and the one that sorted last won.

## Fix

If they differ, the host counts as in service, as it already did at an origin's start.

## Test

`TestADeadHostWhoseIDsBothChangeIsMissed` fails without it, and the tester's script passes.

## Cost

A host that was drained under its later ID in the same gap is shown as missing until it returns.
