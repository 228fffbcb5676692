# N2890: a store that was emptied under its origin was taken for a copy

## Who found it

A model tester, by running the script of [N18](N18-check-passes-emptied-store.md) against the rule on copied logs. No release had it.

## How it showed

An origin's folder was emptied while it ran. It wrote its log again, and `images --check` passed. When the other origin's disk was
then replaced and both restarted, the farm took that log for a backup's, and gave no tag until an operator accepted a loss.

## Cause

A member made its stamp once in each run. The new log named a stamp that had gone with the old files.

## Fix

Each save looks for the stamp, and makes it again with the same ID. The log comes from the member's memory, so it is no copy.

## Test

`TestAStoreThatWasEmptiedUnderItsOriginIsNotTakenForACopy`. N18's own test had deleted only the files that it knew of.

## Cost

A listing of the store's top folder and one `statx` for each save, beside its two syncs. This was not measured.
