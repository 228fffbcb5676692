# N2273: an empty origin confirms a tag from before the log to a host that knows better

## Who found it

[A model tester](../testing/last-fixes-of-the-log.md), reading the fix of [X138](X138-origin-emptied-in-upgrade.md), which caused it.

## How it showed

A pair was upgraded from 0.4.0, and rolled a tag back. One machine then went back to a snapshot that ran 0.4.0, and the other was emptied.
`attach --confirmed` gave the bad image on a host that had the rollback's receipt. Before that fix it refused.

## Cause

The answer on which the older catalogues agree is right only if the farm has never had a log. The origin did not look at the host's receipt, which shows that it has.

## Fix

A caller with a signed receipt is not given that answer. One without is still in the position of [X103](X103-every-copy-rolled-back.md).

## Test

`fixed/n2273-*.sh`, which failed before.

## Cost

None in an upgrade, since no host has a receipt until the log is founded.
