# X109: a newer copy that joins a restored farm is overwritten

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

After a restore, a member started on its own newer store, and lost the only log with the missing change.

## Cause

The restored log had a higher term.

## Fix

A log that has every change of the running farm's, and more, begins a new era, to which the others give way. If both have changes, the newcomer's is set aside. See [two-histories.md](../two-histories.md).

## Test

`fixed/x109-newer-copy-is-overwritten.sh` and `TestUpheavalsBreakNoPromise`.
