# N2220: `images --check` fails beside steady uploads

## Who found it

A model that added early uploads to the history check's random run.

## How it showed

Beside three loops of `publish --early`, 20 of 34 checks of a sound pair exited 75. Both origins "lacked" the newest upload. If uploads always overlap, no check passes.

## Cause

The check wanted every listed image on every origin, both before and after it read the stores.

## Fix

It leaves out an image that was bound after it began, while that is only bootable and no origin holds it. An upload from before it is still owed,
but has until 3 s after the stores are read. Under that load 2 of 28 checks then exited 75, each for an image that only one origin listed yet. A repeat passes.

## Test

`TestTheCheckOwesOnlyTheUploadsFromBeforeIt` failed without the fix.

## Cost

Beside an abandoned early upload, the check reads the stores and waits 3 s before it fails.

## Tried and dropped

Leaving out every image that was bound after the start was rejected. A long check would then pass an image that `--min-origins 1` had put on one origin.
