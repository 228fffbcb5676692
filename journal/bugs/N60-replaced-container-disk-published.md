# N60: a disk that a folder had replaced was published

## Who found it

A model tester, working on the spec part.

## How it showed

An upper layer had a folder where a lower one had the disk. The deleted disk was bound, or a valid image was refused.

## Cause

Only files and whiteouts hid a lower layer's paths.

## Fix

Each layer's folders under `/disk` are noted, also those that have no entry of their own. A lower file at such a path is passed
over, and hides what is lower still.

## Test

`TestAFolderReplacesALowerLayersFile`. It fails on 352526e.

## Cost

Nothing.
