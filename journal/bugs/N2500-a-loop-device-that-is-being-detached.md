# N2500: `publish` blames an unrelated loop device that is being detached

## Who found it

A model, reading the tests for ways to fail by chance.

## How it showed

Only when staged. Publishing a writable loop device failed with "can be written through /dev/loop1, if it is the file that is ... elsewhere".
The other device had a deleted file of the same size. The subtests of `TestAnIdleWriterIsFoundWhereNoLeaseShowsIt` make such devices side by side.

## Cause

Between its detaching and its last close, a loop device refuses to be opened or asked, with ENXIO. It still has a size and a file's name under `/sys`.
`mayHave` took the refusal for a lack of permission, and went by the size.

## Fix

ENXIO means that the device has no file. `openNode` now checks which device a node is before it opens it, so that error is never another device's.

## Test

`TestALoopDeviceThatIsBeingDetachedWritesToNoFile` holds a device in that state. It fails without the fix.

## Cost

None.

## Tried and dropped

Asking in a tight loop during `losetup -d` met the moment in 0 of 20 tries, since the asker's own descriptor puts the detaching off.
