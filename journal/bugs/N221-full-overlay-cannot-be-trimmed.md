# N221: trims that freed nothing left no room for those that would

## Who found it

A model tester, working on the clients part, after an earlier one had noted it as a lead.

## How it showed

At `--overlay-limit`, some 8,000 trims of unwritten blocks made every later trim fail, even one of all the data.

## Cause

Every trim could use the same reserve of one segment. A trim of unwritten blocks adds a range to the map for good.

## Fix

A trim that frees at least 4 KiB may use one more segment. That is enough for the trims that it takes to make some segment worth
compacting, however they are scattered.

## Test

`TestTrimsThatFreeNothingLeaveRoomForThoseThatDo`. It fails on 352526e.

## Cost

Each trim first looks up its range in the map.
