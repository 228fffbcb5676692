# N21: publishing again repaired nothing beside an older publish

## Who found it

A model tester, working on the origins part.

## How it showed

While a publish that began before the image existed was under way, the repeat exited 0 and left the damage.

## Cause

The origin searched with any lease's finder. An older one did not see the pack, and the offer was answered from memory.

## Fix

What a finder misses is read when it is offered: see [X3](X3-publish-trusts-rotten-piece.md).

## Test

`TestPublishingRepairsBesideOlderPublishes`.

## Cost

See [X3](X3-publish-trusts-rotten-piece.md).

## Tried or weighed, and dropped

A finder for each lease would close this case and not N20.
