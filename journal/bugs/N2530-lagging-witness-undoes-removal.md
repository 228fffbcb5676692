# N2530: an origin with a damaged log loses a tombstone to a lagging witness

## Who found it

A model tester, [as a lead](../testing/core-record-with-restores.md).

## How it showed

A name was removed while the witness was off. One origin then started with a damaged log while the other was off. A new host attached the removed name, with a warning.

## Cause

The origin took the witness's log. The fix of [N1821](N1821-given-up-copy-removes-image.md) had it delete the tombstones that a log lacks before saving that log, so that
its next run would not propose them. But no majority had confirmed this log, which was only behind. An unconfirmed lookup also ignored the store's tombstones.

## Fix

The origin writes `tombstones-in-doubt.json` before it saves the log, and a run that finds this file proposes none of its tombstones. It deletes those that the log lacks,
and then the file, only once a majority has confirmed the log. Until then a lookup of such a name neither gives it nor calls it removed, since the tombstone may be from a history that was given up.

## Test

`fixed/n2530-lagging-witness-undoes-removal.sh` failed without the fix. It also kills the origin after the save. N1821's tests pass unchanged.

## Cost

An unconfirmed lookup reads the name's record and tombstone in the store. A name whose removal was given up does not boot from that origin until it has met a majority.

## Tried and dropped

Remembering the deleted tombstones only in memory was not built, since a restart would bring the name back.
