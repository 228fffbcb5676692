# N25: a lost record hid a live image from `verify` and `gc`

## Who found it

A model tester, working on the origins part.

## How it showed

With the record file gone, `verify` passed and `gc` freed the image's pieces.

## Cause

Both knew only `images/`.

## Fix

`gc` also keeps what it can reach of every live name in the catalogue. `verify` reports such a name, and writes its record again.

## Test

`TestGCKeepsALiveNameThatHasNoRecord`, `TestCollectKeepsALiveImageWhoseRecordIsLost` and `TestOperatorsDay`.

## Cost

Nothing.

## Tried or weighed, and dropped

Refusing to collect while any name lacks its record would stop an origin that is too full to copy a release from ever making room.
