# N1577: a tag moved to an image that no origin offered

A model that tested publishing found it. With the only origin's `images` folder read-only, `publish --tag latest` exited 0, and `latest` no longer attached.

An origin offers an image that it has not recorded only while the publisher's lease lasts. The client merely warned of a failure to record, and a publish in one stage had moved its tags before that.

An origin that fails to record the image now counts as failed. The publish goes on without it under `--min-origins`, and otherwise exits 75. Tags move in a later entry, which an origin proposes only if it
has the record. The origins finish by themselves once they can write.

A publish in one stage, or a commit, takes a second entry if it has tags. A publish that loses an origin just after its binding now exits 75, where it exited 0.

At first a commit did too, which brought N63 back: it failed although its writes were shared. So a commit succeeds if any origin records it, and reports only those copies.

The tests are `test/system/names/tag-moves-only-to-offered-image.sh` and `TestNoTagMovesToAnImageThatNoOriginCanRecord`.
