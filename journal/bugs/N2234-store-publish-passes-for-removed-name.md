# N2234: a repeated `publish --store` exits 0 for a name that has been removed

## Who found it

Repeats of the origin's tests on crowded cores. `TestAPublishIntoAMembersStoreGoesThroughTheLog` failed 1 of 3.

## How it showed

`rm` exited 0. A publish of the same bytes into another member's store then exited 0 too, although nobody could attach that name.
With that member paused, it happens every time.

## Cause

A new name goes through the log. A name that the folder's log already had was taken on that log's word, and a member may lag behind the majority.

## Fix

The command has no key, so it asks through the folder. It leaves an empty file there, which the origin deletes once it has heard from a majority
and written its tombstones. The command then looks at the name again.

## Test

`test/known/fixed/n2234-*.sh`, which fails without the fix. The test that found it is unchanged.

## Cost

In a farm of several members, such a repeat waits for the origin's next look at its store, and exits 75 after 10 s without a majority.
Nothing is asked while any member runs 0.5.0.

## Tried or weighed, and dropped

Having the test wait for the member would have hidden the bug. Calling the origin needs a key, which `publish --store` has never asked for.
