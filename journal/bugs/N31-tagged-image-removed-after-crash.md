# N31: a crash during rm later removed an image that had been tagged

## Who found it

A model tester, working on the origins part.

## How it showed

The deciding origin was killed between its write and telling the other. The image was tagged there with `--min-origins 1`, and was
removed when the first returned.

## Cause

A removal was made before any other origin knew that one was coming.

## Fix

Every origin first saves a notice, under which it neither tags nor binds the name. The decider then checks that no tag has moved,
and that no other origin is deciding. A meeting of all origins ends a notice of which nothing came.

## Test

`TestAnImageIsNotTaggedWhileAnOriginThatIsAwayMayHaveRemovedIt`, and `breakRemoval` in the simulation.

## Cost

A removal takes one more write on each origin, and one more exchange. It is refused beside an origin of an earlier release, which
would drop the notice.

## Tried or weighed, and dropped

Finishing every noticed removal would make an `rm` that said "nothing was removed" take effect. Letting a tag beat a removal would
bring a removed name back.
