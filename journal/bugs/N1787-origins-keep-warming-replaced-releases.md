# N1787: origins kept warming replaced releases

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

Four releases of 40 MiB failed to warm on a host with a cache of 100 MiB. Since the fix of [X125](X125-warm-and-its-tags.md) the origin retried all four for ever, and they pushed each other out.
The idle host had fetched 424 MiB a minute later. With 0.5.0 it stayed at 164 MiB.

A release now gets no second try if all its tags are due to newer ones that are safe. `warm --farm` gives it another. `gc` spares all these releases until the tag moves.

The tests are `test/known/fixed/n1787-*.sh` and `TestAReleaseIsOutdatedOnceSafeOnesAwaitAllItsTags`.
