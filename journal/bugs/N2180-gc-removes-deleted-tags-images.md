# N2180: `gc` removes the images of a tag that has just been deleted

## Who found it

A model tester, working on the operator's tools.

## How it showed

After `untag stable`, the pipeline's `gc --keep-last` removed the image that `stable` had pointed at, and `tag --back stable` exited 1.
The manual said that `gc` spares both a tag's earlier images and what `--back` would reach.

## Cause

`State.roots` gave a deleted tag no images, so that such tags would not hold space for ever. The manual never said so.

## Fix

A deletion notes a time on the farm's clock, 7 days ahead, until which the tag keeps its last images as a live one does. No machine's
date matters. A repeated `untag` adds no time.

## Test

`test/known/fixed/n2180-*.sh`, which failed without the fix. `TestADeletedTagKeepsItsImagesForAWeek` did too.
`TestWhatKeepLastSpares` expects what it did before, but now lets the week pass first.

## Cost

Up to `--keep-tagged` images of each deleted tag stay for a week. `rm` or `--keep-tagged 0` frees them sooner. A tag that was deleted
before the log's upgrade keeps nothing, as in 0.5.0.

## Tried and dropped

Sparing them for ever, as the manual's words allowed, was weighed and not built. A farm with a tag for each branch would never free
those images, so the manual now names the week.
