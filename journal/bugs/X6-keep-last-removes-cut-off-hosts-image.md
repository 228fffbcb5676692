# X6: gc --keep-last removed an image that a cut-off host had attached

## Who found it

A model, in earlier testing.

## How it showed

The host attached it from memory. Its data stayed, and its name went.

## Cause

`--keep-last` went by each host's last statement, however old. [doubt.md](../doubt.md) said that the origins cannot know. They can
know that they do not.

## Fix

Each origin first calls the roll of its hosts. An image stays if a host that could have attached it does not answer within 2 s. A
host of an earlier release counts as answering while it is checked in.

## Test

`TestKeepLastSparesWhatACutOffHostMayHaveAttached`, and `checkUnused` in the simulation.

## Cost

A round trip to every host for each `gc --keep-last`, and 2 s if one is paused. A host that is down keeps old names listed until it
returns or is forgotten. That takes no space, since their data had to stay for it anyway.

## Tried or weighed, and dropped

Trusting any host that is checked in misses the first 7 s of a cut, and the attach takes 0.5 s.
