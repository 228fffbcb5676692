# N2431: `publish` refuses a block device that is claimed for a moment

## Who found it

CI, where `TestAnIdleWriterIsFoundWhereNoLeaseShowsIt` failed by chance. A model traced it.

## How it showed

A publish of a loop device failed with "is mounted or in use" just after another publish of it had ended, in the same process.

## Cause

`publish` claims a device with `O_EXCL`, and tried only once. A child that is forked meanwhile holds a copy of that descriptor until
its exec, and so the claim outlasts its `Close`. The tests beside this one start `losetup`. That this is who held the claim in CI is
inferred: nothing else in the test claims the device. Users can meet the same refusal while an unmount is ending.

## Fix

A claim gets the 2 s that a writer already had to go. The device's cache is flushed after the claim, so that the flush follows such an unmount.

## Test

`TestAClaimThatIsOnItsWayOutIsOutlasted`, which failed without the fix with CI's message.

## Cost

A mounted device is refused 2 s later. A device that is free costs nothing.

## Tried and dropped

Nothing. Making the test wait for its own forks would have left the refusal to users.
