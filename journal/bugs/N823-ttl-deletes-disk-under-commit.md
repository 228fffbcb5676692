# N823: `--ttl` deleted a disk under a commit

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

A commit began 5 s before a kept disk expired, and waited 8 s for a paused origin. It exited 75, and the guest's writes were gone.

## Cause

A commit connects to the disk only after the node has compared that with its image, and a comparison was no use of the disk.

## Fix

A disk does not expire during a comparison, and its time starts again with each. That is noted in the disk's folder, as a client's use is.

## Test

`TestADiskDoesNotExpireUnderAComparison`.

## Cost

A commit makes a dozen or so more renames.

## Tried or weighed, and dropped

Counting the comparison as a client would have each of two commits of one disk refuse the other.
