# N22: publishing again missed rot behind the page cache

## Who found it

A model tester, working on the origins part.

## How it showed

It exited 0, and after a remount the image was damaged.

## Cause

It read through the page cache, and a good read there even cleared the scrub's mark.

## Fix

It reads from the device, and only such a read clears a mark: see [X3](X3-publish-trusts-rotten-piece.md).

## Test

`TestAPublishSeesRotBehindThePageCache`.

## Cost

See [X3](X3-publish-trusts-rotten-piece.md).
