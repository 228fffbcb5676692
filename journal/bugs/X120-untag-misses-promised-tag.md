# X120: `untag` missed a promised tag

[A model that tested the stages](../testing/stages-and-changes.md) found it. `untag` of a tag that an unfinished publish was about to make said "not found", and the tag then appeared.

It looked only at the tag's history. It now also looks at the promises, and records a deletion, which keeps that publish from moving the tag. The word is then a tag for good, as it would have been.
See [one order for a tag's moves](../tag-order.md).

The tests are `test/system/names/untag-cancels-promised-tag.sh` and `TestDelayedRepeatedAndPromisedMovesHaveOneOrder`.
