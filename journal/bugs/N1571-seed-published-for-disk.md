# N1571: a cloud-init seed is published in place of the root disk

## Who found it

A model that tested publishing.

## How it showed

An OCI artifact of `rootfs.ext4` and `seed.img` gave the seed. So did a tar that was cut after the seed, or whose root disk was a link.

## Cause

Artifacts chose by name alone. Archives passed over links, and `archive/tar` takes a cut between two files for the end.

## Fix

`onlyDisk` chooses for all of them. A link that leads outside, a device, and an empty file that is named as a disk are rivals, and a large initrd no longer hides one. A tar needs its end mark, unless a checksum, a size or its own list of files stands in for that.

## Cost

The head of each file of an artifact is downloaded. An archive with a dangling link is refused.

## Test

`TestASeedIsNotPublishedInPlaceOfADiskThatIsMissing`, `TestAnArtifactsDiskIsItsLayer` and `test/known/fixed/n1571-*.sh`.
