# N17: one origin under two addresses counted as two

## Who found it

A model tester, working on the operator part.

## How it showed

With two addresses of one origin, `images` showed 2/2, `images --check` passed, and `publish --min-origins 2` exited 0 with one
copy.

## Cause

Both counted addresses.

## Fix

An inventory names its origin's run, and `Survey` and `convene` count runs.

## Test

`TestOneOriginUnderTwoAddressesCountsOnce`.

## Cost

Nothing.
