# N1460: a resumed job that could not start said that its disk was lost

## Who found it

A model tester, working on the operator's tools. 352526e does not have it.

## How it showed

`run --resume` of a kept disk, with a command that could not start, logged that the disk was deleted or replaced. It was kept, as it should be.

## Cause

The node gives such a disk its former ID back, and `run` took another ID for another disk.

## Fix

A job that never started does not judge the kept disk.

## Test

`fixed/n1460-unstarted-resume-says-disk-is-lost.sh` fails without the fix.

## Cost

None.
