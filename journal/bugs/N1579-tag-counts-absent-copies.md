# N1579: `tag` counted origins that lacked the image

A model that tested publishing found it. `tag --min-origins 2` exited 0 with `"copies":2` while one origin was still copying the image.

It counted the origins that answered. It now asks them what they hold whole: before the move if it needs several, and afterwards for its result. That costs a listing or two from each origin.

The tests are `test/system/names/tag-counts-only-origins-with-image.sh` and `TestATagCountsOnlyTheOriginsThatHoldItsImage`.
