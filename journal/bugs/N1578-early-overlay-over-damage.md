# N1578: an early overlay was bootable over known damage

A model that tested publishing found it. Both origins knew that a piece of rc1 was lost, and `publish --base rc1 --early` bound its name and said `bootable`.

An early upload has only its index checked, since the publisher lends the rest. But it cannot lend what it takes over from a base unread.

While it compresses, the publisher now asks each origin whether the base is whole. If any doubts that, the name waits for the whole upload and its check, as without `--early`.
So an overlay that replaces the damaged part is still published. The check walks the base's index, and reads no sound piece.

The test is `test/system/publish/early-overlay-on-known-damage-is-not-bootable.sh`.
