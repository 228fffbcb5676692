# N1786: a settled rollback barred the next

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

A plain `tag --back` was interrupted, and the operator repeated it with `--if`, as its message advises. Any number of releases later, the next plain rollback exited 1. The fix of X119 cleared its mark
only for a rollback that moved the tag.

A repeat now sets and clears the mark as a move does.

The tests are `test/known/fixed/n1786-*.sh` and `TestARepeatThatNamesItsImageSettlesARollback`.
