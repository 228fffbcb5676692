# N1580: a dead publisher's tag never moved

A model that tested publishing found two ways to it. An older `--warm` release took the tag between a newer one's stages. Or the dead publisher had been the second to publish that name.

The older release's move counted as made when it ended, so it voided the newer promise. And only a name's first binding could promise tags.

Every publish now makes its own promise, and its move counts as made then. A repeat counts as made when it began, so it voids no promise that it overlaps.
[One order for a tag's moves](../tag-order.md) has the design and its cost.

The tests are `test/known/fixed/n1580-*.sh` and `TestDelayedRepeatedAndPromisedMovesHaveOneOrder`.
