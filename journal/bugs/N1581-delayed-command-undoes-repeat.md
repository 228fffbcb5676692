# N1581: a delayed command undid a repeat

Models that tested publishing and the log found it. A `tag` or `untag` was killed while the network held its request. A repeated publish or rollback then exited 0, and the request arrived and moved the tag.

Only a move in the tag's history voided older commands, and those repeats recorded nothing.

Each tag now has a `Turn` beside its history, which a repeat advances too. [One order for a tag's moves](../tag-order.md) has the design and its cost.

`test/known/fixed/n1581-*.sh` depend on timing. `TestDelayedRepeatedAndPromisedMovesHaveOneOrder` has no clock and cannot miss, and
`TestTheModelOfTagsFindsEachFaultOfTheOlderRules` shows that it finds this fault in the rules of 0.5.0.
