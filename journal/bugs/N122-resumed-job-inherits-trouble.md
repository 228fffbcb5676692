# N122: a resumed job reported trouble from before its start

## Who found it

A model tester, working on the jobs part.

## How it showed

A test that failed by itself blamed the farm for a stall that was over before it began.

## Cause

Trouble counted from when the node began to serve the disk.

## Fix

It counts from when the disk was last resumed with nobody using it. The figures that go to the origins stay as they were.

## Test

`TestAResumedDiskStartsWithoutTrouble`.

## Cost

None.
