# N242: a damaged catalogue lost its tags in silence

## Who found it

A model tester, working on the operator part.

## How it showed

On a farm's only origin, `attach` of a tag said "not found", and `rm` removed the tagged image.

## Cause

Only `gc` heeded the damage.

## Fix

While `catalog.json.damaged` exists, a word that is not found gets an error that names the damage. `rm` and new names are refused
unless another origin is sound. `tag` works, so that the tags can be set again.

## Test

`TestAnOriginThatMayHaveLostItsTagsRemovesNothing`.

## Cost

Such a farm publishes nothing until the operator deletes the file. The tags are still lost, if no origin or backup has them.

## Tried or weighed, and dropped

A second copy of the file on the same disk would double every change's writes. A second origin is that copy.
