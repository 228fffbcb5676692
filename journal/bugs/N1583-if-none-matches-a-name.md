# N1583: `--if none` matched an image named `none`

A model that tested publishing found it. `tag rc1 latest --if none` moved a tag that pointed at such an image, since the condition compared only words.

Reserving the word would not help a farm that already has the name. So a bare `none` now means only that the tag has no image, and `none@DIGEST` means the image.

The tests are `test/system/names/if-none-ignores-image-named-none.sh` and `TestAnImageNamedNoneNeedsItsDigestInACondition`.
