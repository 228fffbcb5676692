# N930: an origin's copy of an image trusted pieces that nothing had read

## Who found it

The history check, with `-seed 150623076`: once in CI, and at the first try with that seed. A model traced it.

## How it showed

`verify` exited 75 with "cannot repair" for a removed image that `gc` was sparing. No origin had a sound copy.

## Cause

1. An origin's store was damaged, and with it the record of a removed image. `verify` passed, since it had no record to check.
2. The origin copied the image from the other. It fetched only what was absent, so the damaged pieces stayed, and it counted as held.
3. The other origin's disk was wiped, and with it the only sound copy.

A release that an origin had missed could reuse unread pieces in the same way. `publish` has read those since N20, and the copier did not.

## Fix

The copier reads from the device each piece that the store had before its round of copies, and fetches the damaged ones before it
records the image.

## Test

`TestACopyReadsThePiecesThatItReuses` fails without it.

The history check was wrong too. After an origin's disk trouble it waited only for the live images to be copied back, so its next fault
could strike the only copy of a spared one, which promise 6 does not cover. It now waits for those as well, and asserts all that it did.

## Cost

An origin that catches up on a release reads the pieces that it shares with the store, up to the whole image, before it offers it.
A new disk reads nothing more, unless its copy is cut off and begins again.

## Tried or weighed, and dropped

Having `verify` fetch the unreadable record. That leaves every other way in which a copy reuses a piece of no recorded image.
