# N447: `verify` read the catalogue through the page cache

## Who found it

A model tester, working on the operator part.

## How it showed

`catalog.json` rotted on the device of a farm's only origin. `verify` passed, and the next boot lost every tag.

## Cause

Only packs were read past the cache.

## Fix

`verify` first drops the cached pages of the catalogue's files and of the images' records. Its message names `images --check`, which has a
running origin write its catalogue anew.

## Test

`test/system/backup/verify-reads-past-page-cache.sh`, which needs a loop device.

## Cost

One small read from the device for each image.
