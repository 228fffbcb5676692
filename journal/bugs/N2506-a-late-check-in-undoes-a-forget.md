# N2506: a test's host is known again after it was forgotten

## Who found it

A model, running the origin's tests with random delays of up to 0.5 s planted before locks.

## How it showed

In `TestAForgottenHostThatReturnsLosesWhatWasFreed`, `gc` spared the image.

## Cause

The host left so soon that its first check-in was still on its way. The origin took that in after the `forget`, and so knew the host again. The product was right: it keeps what such a host may use.

## Fix

The test waits until the check-in has begun, and then until it has ended. It asserts the same.

## Test

With random pauses of up to 40 ms planted in the check-in and before the host's leaving, it failed 36 times of 351 before, and 0 of 371 after.

## Cost

None.

## Tried and dropped

One pause in the origin alone showed nothing.
