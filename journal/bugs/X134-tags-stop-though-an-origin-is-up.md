# X134: tags stop although an origin is up (open)

## Who found it

The log's design named it.

## How it showed

If all members restart and one stays away, or two fail within 5 s, tags exit 75. A pair makes no change with one down.

## Cause

A starting member waits for every other voter.

## Why it stays

A change may be on just the absent member and one of those that restarted, and that one cannot know whether its disk is old. `TestStormsNeedEachRule` lets a majority wake alone, and a tag then goes back. One of three cannot know that the others have failed and are not merely cut off. A pair that changed with one down could not confirm tags alone.

## Test

`x134-restart-without-a-member-stops-tags.sh` shows it.
