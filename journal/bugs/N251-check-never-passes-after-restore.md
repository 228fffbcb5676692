# N251: images --check never passed after a restore

## Who found it

A model tester, working on the operator part.

## How it showed

The fix of [X11](X11-killed-gc-spares-freed-image.md) caused it, and no release had it. An origin from a backup spared a freed
image, and the other would not copy it.

## Cause

The two remembered different releases, and the one that lacked the image decided whether to copy it.

## Fix

The holder decides: it offers a removed image only if it spares it, and remembered releases do not stop the copy.

## Test

`TestWhatABackupSparesIsCopiedToAnOriginThatKnowsBetter`.

## Cost

None.
