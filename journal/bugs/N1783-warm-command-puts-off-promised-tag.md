# N1783: `warm` put off a promised tag

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

A `publish --warm --tag` found no host up. A host started, and `warm --farm --wait` exited 0, but the tag stayed. The origin counted its pause, which grows to ten minutes, from anybody's last order.
So a command that was repeated sooner held the tag back for ever.

The origin now tries within seconds of any command's last order, and counts the pause only from its own failure.

The test is `test/known/fixed/n1783-*.sh`.
