# N131: `images` said that an older origin lacked what it held

## Who found it

A model tester, working on the operator part.

## How it showed

Beside an origin of efbb8a3, a removed image under a kept disk was listed as on `1/2` origins.

## Cause

That release sends no list of removed images, which was taken for an empty one.

## Fix

Such an origin is listed as `unsure`, and the column gives a range, `1-2/2`. An origin of 352526e that holds no removed image looks
the same, except in `images --check`.

## Test

`TestAnOriginThatListsNoRemovedImagesIsNotSaidToLackThem`.

## Cost

None.
