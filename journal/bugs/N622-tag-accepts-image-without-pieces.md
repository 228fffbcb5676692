# N622: tag accepts an image that no origin holds

## Who found it

A model that tested the origins' fixes, at 9d9d585. 352526e has it too.

## How it showed

The only origin was restored from a backup that had a record and not its packs. `images` showed 0/1, but the rollback `tag rc1 latest`
exited 0, and every job on `latest` got I/O errors.

## Cause

`tag` went by the records. The census, which knows of the missing pieces, corrected only the list.

## Fix

The catalogue asks the census before it moves a tag. The command then tries the next origin, and exits 75 if none has the image whole.

## Test

`TestATagGoesOnlyToAnImageThatSomeOriginHasWhole`.

## Cost

After a start, a tag waits up to 3 s for the first count. On a store so large that its image is not counted by then, it exits 75 until
it is. The newest images are counted first.

## Tried or weighed, and dropped

Walking the image for each tag would let a hung disk block a rollback, which was N441.
