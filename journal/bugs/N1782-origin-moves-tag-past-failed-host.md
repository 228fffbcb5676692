# N1782: an origin moved a tag past a failed host

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

A host that reached only one of two origins failed to warm. `publish --warm` exited 75 and said that no tag would move. Seconds later the other origin moved it, since the fix of
[X125](X125-warm-and-its-tags.md) had each origin ask only its own hosts.

An origin now passes its order through every other that answers, as the command does. So an origin's key may call `/warm`.

The test is `test/known/fixed/n1782-*.sh`.
