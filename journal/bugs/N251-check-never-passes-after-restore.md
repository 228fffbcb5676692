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

The tester then had a `gc` free the copy within its second, and the copier, which remembered its success, never made another. It
now remembers only failures to copy an image.

## Test

`TestWhatABackupSparesIsCopiedToAnOriginThatKnowsBetter` and `TestAnImageThatGCFreesJustAfterItsCopyIsCopiedAgain`.

## Cost

While the two disagree, each `gc` frees that image on one origin, which then copies it again.
