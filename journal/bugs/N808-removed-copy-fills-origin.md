# N808: a removed image's partial copy kept an origin full for a day

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

An origin filled up while it copied an image. After `rm` and `gc` it was still full.

## Cause

It had no record of the image, so `gc` spared the pieces as an upload that might be resumed.

## Fix

`gc` frees such pieces at once if they take more room than is left, no publish is under way and no image lacks a piece. That covers a killed
publish too.

## Test

`TestCollectFreesAnAbandonedUploadThatCrowdsTheDisk`.

## Cost

On such a disk, a repeat of an interrupted publish starts again if a `gc` came between.

## Tried or weighed, and dropped

The copier could remember what it has begun, but a full disk cannot save that.
