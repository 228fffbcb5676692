# N1781: an old `gc` and a restart took a held image

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

A sweep lists no holds if `gc` has 0.5.0, and ignores them while any member has. The log then calls the image freed, and only the open hold keeps its data. After a restart the origin refused
to renew a hold on a freed image, so the next `gc` took the data from under a running job, with no grace.

A reader that has begun can now renew its hold whatever the log says. An origin also adds its own holds to a sweep that has none, which covers a reader that is paused.
An old `gc --keep-last` still removes the name.

The tests are `test/known/fixed/n1781-*.sh`, `TestAReaderThatASweepMissedCanHoldItsImageAgain` and `TestASweepThatListsNoHoldsFreesNoHeldImage`.
