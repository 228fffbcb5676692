# X107: a repeated `tag` added a move

[A model that played a newcomer](../newcomer.md) found it. A thousand runs of `tag rc2 latest` pushed the real moves out of the history, so `tag --back` failed and `gc` removed its target.

The move was recorded so that it would void older commands. The tag's `Turn` now does that, and the history has only changes. [One order for a tag's moves](../tag-order.md) has the design and its cost.
Moves that 0.5.0 recorded stay.

The tests are `test/system/names/repeated-tag-moves-nothing.sh` and `TestDelayedRepeatedAndPromisedMovesHaveOneOrder`.
