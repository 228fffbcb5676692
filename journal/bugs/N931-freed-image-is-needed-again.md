# N931: an image that one origin had freed was needed again by the other

## Who found it

A model, while tracing [N930](N930-copy-trusts-unread-pieces.md). It was found in the code, and shown by a test of the catalogue.

## How it shows

A `gc` frees an image on one origin and not on the other, as when a host's release arrives between the two. The second origin's
store is then damaged, `contacts.json` included. `verify` says that it cannot repair the image, and `images --check` and `gc` can fail over it.

## Cause

Nothing remembered that an image had been freed. The damaged file makes a row for unknown hosts ([N701](N701-rotten-contacts-hide-dropped-origin.md)),
which claimed it. So did any host that was down, once `released.json` was lost.

## Fix

`gc` marks a name as `freed` on every origin before it deletes anything. A row for unknown hosts does not claim such a name, and `verify` looks
for it only if a host is known to use it. That replaces the count of each origin's removals in `contacts.json`, and closes the rest of N624.

A mark was [tried before](../fourth-check.md) and taken out, because it overrode the horizons of known hosts. This one does not:
`gc` still spares the image for a host to which an origin on a backup may have given it.

## Test

`TestAnOriginWithDamagedFilesDoesNotNeedWhatAnotherHasFreed` fails without it. `TestAReleaseSpeaksForNoOtherHost` and the catalogue's
simulation run with the mark.

## Cost

One more write of `catalog.json` on each origin in a `gc` that frees something, and 13 bytes in it for each freed name.

## What it does not cover

An image that every known host has released, and that no `gc` has met yet, has no mark and is not copied to a new disk. If the other
origin's store is then damaged unobserved, a row for unknown hosts claims it, and `verify` fails until the row is forgotten. The history
check met that with `-seed 284273861`. The answer is true: a VM on an unknown host could stand on it. The message now says that the image is removed.

The check's operator had never given that `forget`, which the manual has asked for since [X4](X4-lost-origin-knew-a-host.md). So the rows stayed,
`gc` freed no image from before them, and a new disk had dozens to copy. It now forgets them, so more images meet a `gc` that may free them.
A `verify` may fail only beside such a row, and only over removed images that have no VM and that no `gc` has freed. It must then pass once the row is forgotten.
A first form forgot the rows before `verify`, and [a second reader](../testing/origins-fixes-2.md) found that less strict.

## Tried or weighed, and dropped

Marking names as soon as all hosts release them: an origin would then change the catalogue by itself, also beside one whose disk is full.
Having `verify` pass for any removed image with no known VM would hide a loss under a host that is down.
