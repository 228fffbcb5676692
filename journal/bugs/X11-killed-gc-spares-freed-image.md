# X11: an origin that was killed during gc spared a freed image again

## Who found it

A model, in [the fourth check](../fourth-check.md).

## How it showed

With its store then damaged, `verify` and `gc` failed over an image that nothing used.

## Cause

A host states a release only while an origin that it hears holds the image.

## Fix

Each origin remembers which hosts have released which name, in `released.json`, and all have saved that before any frees it. This is
the mark that lists the hosts it covers. It needs no horizons, since a release holds for good, and it does not count for a forked
ID. An origin drops a name at its first `gc` after freeing it.

An origin that comes back from an older backup still spares the image until the host reaches an origin. That only keeps data.

## Test

`TestAnOriginKilledDuringGCStillKnowsWhatWasReleased`. `TestAReleaseSpeaksForNoOtherHost` has the loss for which the first mark was
taken out.

## Cost

One more exchange in a `gc` that frees something, and a write of that file as releases arrive.

## Tried or weighed, and dropped

A mark in the catalogue itself would keep 400 IDs for every name that was ever removed. The first form caused
[N251](N251-check-never-passes-after-restore.md).
