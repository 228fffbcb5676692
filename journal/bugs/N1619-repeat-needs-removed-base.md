# N1619: a cut-off early publish cannot be repeated without its base's name

## Who found it

A model tester of publishing.

## How it showed

`publish --base rc1 --early` was killed once bootable. `gc --keep-last` removed rc1, the repeat exited 1, and the guests' reads failed.

## Cause

Nothing recorded that the unfinished image needs its base, and `--base` took only a live name.

## Fix

The binding names its base. Until the image is safe or removed, `gc` neither removes nor frees that. If `rm` removes the base, its data
stays, and the repeat of this one publish may still read it.

## Cost

A field in the log. A publish that 0.5.0 left unfinished has no base on record.

## Tried

Having `rm` refuse such a base, as it refuses a tagged image, is less code. It was dropped, since a bad base must be removable at once.

## Test

`TestTheBaseOfAnUnfinishedPublishStaysForItsRepeat`, the scene `base of a killed early publish`, and `test/known/fixed/n1619-*.sh`.
