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

`TestABootableImageThatWasNotEarlyIsOwed`, which checks the log's note and not `backup` itself. The whole case was run by hand, once without the fix and once with it.

## Cost

One field in the log for each bootable image.

## Tried and dropped

A full pipe for standard error does not hold a publisher between the stages, since its output is queued.
