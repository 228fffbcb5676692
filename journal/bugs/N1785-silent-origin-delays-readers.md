# N1785: a silent origin delayed every reader

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

With one of two origins paused, an export of 4 MB took 2.2 s, and 12 s if the other had 0.5.0. That release took 0.2 s. A hold waited for the silent origin after the other's refusal, and again at its release.

A refusal now ends the wait, and the release skips an origin that was never connected. With both origins on 0.6.0 the export takes 1.3 s. By the code, the second that remains is the wait for the silent origin's revocations.

The test is `test/known/fixed/n1785-*.sh`. It checks only the longer wait.
