# N48: verify just after gc called a sound store damaged

## Who found it

A model tester, working on the disks part.

## How it showed

It looked for the image that `gc` had just freed.

## Cause

`gc` went by the hosts in memory, and `verify` by `hosts.json`, which a timer saves.

## Fix

An origin saves the hosts before it frees anything. If its disk takes no write it frees all the same.

## Test

`TestVerifyNeedsNothingThatGCHasFreed`.

## Cost

At most one write for each `gc`.
