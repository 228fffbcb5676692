# N62: a commit with a bad tag failed, and shared the disk

## Who found it

A model tester, working on the origins part.

## How it showed

`commit --tag` with an image's name exited 1, and another host read the guest's writes.

## Cause

The tag was a second command, after the image was on offer.

## Fix

The tag is checked before the upload, and moves in the same change that lets hosts attach the commit. See
[N63](N63-failed-commit-on-one-origin.md).

## Test

`TestACommitWhoseTagIsRefusedSharesNothing`.

## Cost

One lookup for each `--tag`.

## Tried or weighed, and dropped

The early check alone misses an origin that dies, or a name that is taken, during the upload.
