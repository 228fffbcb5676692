# N1780: a run from before the upgrade held nothing

A model found it while [testing the fixes of gc and tags](../testing/fixes-of-gc-and-tags.md).

A `run --standalone` of 0.6.0 began while the origin had 0.5.0. After the origin's upgrade, `gc` freed its image. The client had taken the first refusal of its hold as final.

It now asks on until it ends. That costs an origin of 0.5.0 two refused requests a second for each reader.

The test is `test/known/fixed/n1780-*.sh`.
