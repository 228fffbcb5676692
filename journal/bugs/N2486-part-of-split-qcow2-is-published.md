# N2486: a later part of a split qcow2 file is published

## Who found it

[A model tester](../testing/operator-last-fixes.md), as a regression of N2400's fix.

## How it showed

A qcow2 file had gone back to an earlier snapshot, or its last clusters had been discarded. It was split, and its second part was published as a raw disk, with the first beside it.

## Cause

The first part counted as a whole image, since all of the present disk could be read from it.

## Fix

A qcow2 file is not whole if it has a reference to the cluster after its end. A container also counts as cut if it is exactly as long as the later file, as all parts but the last are.

A last part that holds only freed clusters still passes, as X70 says. The first part is then a sound image, and no byte of it tells of a second.

## Test

`test/known/fixed/n2486-*.sh`, which fails without the fix. Its two cases were both published before the fix.

## Cost

A raw disk with no partition table needs `--force-raw` beside a numbered image of exactly its length.

## Tried and dropped

Taking every image with a snapshot for a part was dropped by argument, since it would bring N2400 back for those.
