# N1703: a host counts as warm with part of the hot set

## Who found it

A model tester that checked a record of clients' requests against the promises.

## How it showed

With a hot set of 40 MiB and caches of 56, `warm --farm --wait` exited 0 while hosts lacked part of it.

## Cause

`Image.Warm` cut the hot set to half of the cache, and the order then checked only that part.

## Fix

It returns the whole set, and a warming that is waited for keeps all of it on the disk, or fails if it is over three quarters of the cache. Failing at
a half would have refused farms that can be warm. Warming that nobody waits for still stops at a half.

## Cost

A hot set of over three quarters of a cache now fails `warm --wait`, and holds back the tag of `publish --warm`.

## Test

`test/known/fixed/n1703-*.sh`.
