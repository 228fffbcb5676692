# N1860: a standalone reader on a slow link asks every origin for each piece

## Who found it

A model tester of [the fixes to warming and reports](../testing/fixes-of-warming-and-reports.md).

## How it showed

With three origins and a link of 1 Mb/s, a guest's reads took 1.9 to 2.3 s. They took 0.7 to 0.9 s in 0.5.0. No release has this bug.

## Cause

The fix of X146 asked any idle origin after a silence of 400 ms. One piece takes longer than that on such a link, so the copies shared it.

## Fix

The silence must also have lasted three times as long as the other origin's last answer took. The reads then took 0.9 to 1.1 s.

## Cost

After a slow answer, a read is slower to go round a hung origin. An origin that has not answered yet is still asked after 400 ms.

## Test

`TestAnIdleOriginIsAskedTooOnlyIfItWouldHaveAnsweredLongAgo`, and `test/known/timed/n1860-*.sh`, which failed five runs of five before
the fix and passed five after it. A first script counted bytes, which varied too much.
