# N1784: a void promise failed a repeated `tag`

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

A `publish --warm` gave up, and a repeat of the present release made its promise void. Until the next release, a repeat of `tag --if` exited 1, and said that the dead publish was to move the tag.

Only a promise that still stands now fails a repeat. A publish that still runs overlaps the command, so either order is right. `gc` spares the image until the tag moves, since it cannot tell whether that publish runs.

The tests are `test/known/fixed/n1784-*.sh` and `TestAVoidPromiseFailsNoRepeat`.
