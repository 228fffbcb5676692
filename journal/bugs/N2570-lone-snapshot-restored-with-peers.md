# N2570: a lone origin's snapshot that is restored with peers gives no grace

## Who found it

[A model tester](../testing/origins-last-fixes.md), trying [N1788's fix](N1788-restore-forgets-new-hosts-disk.md).

## How it showed

A pair was restored from a snapshot of when one origin was alone, while a later host was off. That host's image was published again and removed.
`gc` freed it at once, and the host then refused the disk.

## Cause

A restart is seen by the earlier runs in the log. An origin that starts with peers on a lone log founds a new era before its first entry, and that drops its earlier run.

## Fix

Such a founding counts as a restart that may have lost history. It does so only if no founder runs 0.5.0, which would drop the field from its state.

## Test

`fixed/n2570-lone-snapshot-restored-with-peers.sh` failed without the fix.

## Cost

Room. For 7 days after a lone origin gets its first peer, `gc` frees no image unless it is given `--grace`. Before, it freed those that were published since.

## Tried and dropped

Sparing a lone origin that has kept running was not built. The founding does not know its run, and a farm grows only once.
