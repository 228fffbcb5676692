# N2400: a sound disk beside a numbered image was taken for its later part

## Who found it

A model, as a regression of [X70](X70-container-with-no-header-is-published.md)'s rule.

## How it showed

A raw disk `web02` with no partition table was refused beside a larger image `web01`, unless `--force-raw` was given.

## Cause

Any file that starts a container counted as a first part, even if the container ends in it.

## Fix

`isWhole` reads the disk in the first file. If all of it is there, the second is no part of it. A qcow2 overlay is read with zeros
in place of its backing file, which is never opened.

A first file that cannot be read alone still counts as a part: a kind such as 7z or LUKS, a VMDK with a parent, or an image that is being written.
That is open, and `test/known/n2400-*.sh` shows it.

## Test

`TestAWholeImageBesideADiskIsNoFirstPart` tries eleven kinds, whole and cut in half. The overlay was seen to fail without its fix. The rest were seen to fail only on a first form of the fix, which could not open a VMDK with no extension.

## Cost

A publish that was refused before now reads the neighbouring image once.

## Tried and dropped

Comparing sizes was dropped by argument, since a last part is shorter than the first too.
