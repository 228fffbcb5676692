# X190: a second order for an image releases the first one's share

## Who found it

Earlier model testers left the lead, and another model tried it.

## How it showed

Only in a unit test. No warming beside drains on the real system said that its cache had lost part of the image, but none of them ended either: see
[X206](X206-ended-vm-changes-under-view.md). So it is not known that this was that failure's cause.

## Cause

An order spares its share from eviction through the share's watch. Each pass of the placer made a new watch, which spared nothing.

## Fix

The new watch takes over the count of those who spare the old one.

## Test

`TestAShareStaysSparedWhileAnotherOrderPlacesItAgain`, which failed without the fix.

## Cost

None.
