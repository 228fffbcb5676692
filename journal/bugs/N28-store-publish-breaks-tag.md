# N28: publish --store took a tag's word

## Who found it

A model tester, working on the origins part.

## How it showed

`publish --store --name latest` exited 0, and every attach of the tag then failed.

## Cause

As for [N27](N27-store-publish-rebinds-name.md): it never read the catalogue.

## Fix

The same.

## Test

`TestPublishingIntoAStoreCannotTakeATagsWord` on the binary, and `TestPublishingIntoAStoreObeysItsCatalogue`.

## Cost

None beyond that of N27.
