# N249: `gc` after every small build freed nothing

## Who found it

A model tester, working on the operator part.

## How it showed

With builds that changed 4% each, the store grew by every one.

## Cause

Dead pieces under 1/16 of a pack stayed, and their image's record went. The next `gc` took them for an upload under way, and each
rewrite started their day of grace again.

## Fix

Only a young pack that no image has most of can be an upload's.

## Test

`TestWhatOneCollectionLeavesTheNextFrees`.

## Cost

If another image comes to share most of an interrupted upload's pack, a `gc` may free the rest, which the repeat then sends again.

## Tried or weighed, and dropped

Keeping the record until its last piece has gone would have hosts release the name for ever.
