# N373: a writer that had mapped the image went unnoticed on overlayfs

## Who found it

A model tester, who was given the fixes for lost data to break. Another, given those of `publish`, found it too and called it N345.

## How it showed

In a container, a writer mapped the image, closed its descriptor and wrote during the publish. `publish` exited 0 and bound a torn
image.

## Cause

N55's fix skips its sync when it gets a read lease. On overlayfs the lease is on the upper layer's stand-in, and a mapping holds
only the file underneath.

## Fix

On overlayfs it always syncs, so that the next store through a mapping moves the file's times.

## Test

`test/known/fixed/n373-*.sh`. It fails without the fix.

## Cost

On overlayfs, a publish first waits for the file's dirty pages. [N453](N453-mapped-writer-on-volatile-overlay.md) covers overlays on which that does nothing.
