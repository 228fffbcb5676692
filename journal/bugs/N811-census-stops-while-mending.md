# N811: an image that no origin had got a tag during a slow repair

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

While one image was mended over a slow link, another lost a pack on both origins, and `tag` took it.

## Cause

The goroutine that counts also mends.

## Fix

During a repair, a second one counts the whole images again after any loss.

## Test

`TestALossIsCountedWhileAnotherImageIsMended`.

## Cost

Nothing.
