# N2503: a test's guest fails by chance to wait for the origin

## Who found it

A model, running the node's tests with random delays of up to 2.5 s planted before locks.

## How it showed

`TestAQuietBootIsTimedAndHandedIn` saw a boot with no wait for the origin. `TestAStallIsReportedWhileItLastsAndAfterwards` and
`TestStopInterruptsWaitingWork` stopped the origin, and saw no read wait.

## Cause

An attach has its image placed. If the guest's read was a second or two late, the whole image was already in the cache. The product was right.

## Fix

Each test's host has a background rate of one byte a second, so only the guest can fetch the image. They assert the same.

## Test

With a pause planted after an attach, each failed before and passes now. No other test of the package failed with that pause.

## Cost

None.
