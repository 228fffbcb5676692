# N2341: `backup` excuses a bootable image that was not early

## Who found it

A model tester of the operator's tools, from a lead.

## How it showed

With an origin down, `publish --min-origins 1` was paused once its image was bootable, and a disk was attached. The origin returned behind a slow link.
A backup of it exited 0 without the image, which it called early.

## Cause

The check excused every image that was only bootable, since the log did not say which uploads had ended.

## Fix

The origin that binds a name notes `uploaded` if it has every piece. Such an image is not excused. This applies once all members are upgraded.

## Test

`TestABootableImageThatWasNotEarlyIsOwed` checks the log's note. `TestABackupWithoutABootableImageFailsUnlessThatIsEarly` backs up a store that has the
log's entry and not the image, and fails without the fix. A model ran the whole case on separate processes, once without the fix and once with it.

## Cost

One field in the log for each bootable image.

## Tried and dropped

A full pipe for standard error does not hold a publisher between the stages, since its output is queued.
