# N1707: a brief stall of a cache's disk fails a warming

## Who found it

A model tester that checked a record of clients' requests against the promises.

## How it showed

After a stall of 3 s, `warm --farm --wait` exited 1 with "the disk does not answer". The limit is 10 s.

## Cause

`Cache.Fault` sees the disk only when it is asked, and timed the stall from an earlier warming's last question.

## Fix

A caller says since when it has been asking, and no earlier time counts.

## Cost

None.

## Test

`TestAStallIsNotTimedFromAnEarlierCallersQuestion` and `test/known/fixed/n1707-*.sh`.
