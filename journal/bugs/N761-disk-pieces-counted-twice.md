# N761: an origin with a cold store misses other programs on its card

## Who found it

A model that was given the fixes of the read path to break. It is a hole in N601's fix.

## How it showed

With the stores on overlayfs, a backup began on each origin's machine. The origins kept a small part of their links, and reads took up
to 2.75 s at 10.4 MB/s a guest, in 3 runs of 3.

## Cause

A piece that goes to the disk is admitted before and after, and both counted as the origin's own bytes. The excess was carried forward,
and hid the backup's traffic.

## Fix

Sending a piece to the disk takes its size back out of that count. The tester's script then had no late read in one run, and the worst
took 1.34 s.

## Test

`TestAPieceThatGoesToTheDiskIsNotCountedAsSent`.

## Cost

None.
