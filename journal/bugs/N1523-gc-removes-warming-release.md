# N1523: `gc` removed a release that was being warmed

A model that tested publishing found it. While `publish --warm --tag stable` waited for the hosts, `gc --keep-last 1` removed the image, and its name was gone for good.

The command told the origins of its tags only after the warming. Until then the log had a safe image that nothing needed.

Every publish now promises its tags in its first entry, and `gc` spares an image while a promise could still move a tag to it. [One order for a tag's moves](../tag-order.md) has the design and
its cost. A farm gets the fix once all of its members have run 0.6.0.

The tests are `test/system/gc/spares-release-that-is-warming.sh` and `TestTheLogHasTheTagsOfAReleaseThatWaitsForWarmHosts`.
