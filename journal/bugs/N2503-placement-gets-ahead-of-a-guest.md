# N2503: a test's guest fails by chance to wait for the origin

## Who found it

A model, running the node's tests with random delays of up to 2.5 s planted before locks.

## How it showed

`TestAQuietBootIsTimedAndHandedIn` saw a boot with no wait for the origin.

## Cause

An attach has its image placed. If the guest's read was a second or two late, the whole image was already in the cache. The product was right.

## Fix

The test's host has a background rate of one byte a second, so only the guest can fetch the image. It asserts the same.

## Test

With 4 s planted between the attaches, it failed before and passes now.

## Cost

None.
