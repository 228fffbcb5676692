# X70: a container with no header and no telling name is published as data

## Who found it

A model, while [testing sources](../testing/sources.md).

## How it showed

Under a name such as `disk` or `xab`, a Brotli file, a self-extracting 7z archive and a later part of a split file were each published, with the line that they have no partition table.

## Cause

Only a file's two ends and its name were judged. Brotli has no magic number, the 7z archive has its own only after a program, and a later part starts anywhere.

## Fix

`refuseHeadless` looks further at whatever states no size of its own:

- The first 4 MiB of a program are searched for a 7z header with its CRC.
- The bytes are decoded as Brotli. They are Brotli if the decoding ends exactly where they do, or has grown by 64 MiB. A stream is decoded as it passes.
- A local file whose name ends in a counter is refused if the first part lies beside it, is no shorter, and starts a container or a longer disk.

**Fragments are open, and no rule can close that.** A later part of a split disk, alone and under another name, is byte for byte a sound disk of data, which `publish` must take.
So is a small Brotli file that is cut short inside a stored block. Other small Brotli files that are cut or damaged pass too.

## Test

`TestAContainerWithAWeakMagicNumberIsRefused`, `TestABrotliFileIsKnownUnderAnyName`, `TestALaterPartIsKnownByTheFirstBesideIt` and `test/known/fixed/x70-*.sh`. The last three were seen to fail without the fix.
`TestOtherBytesAreNotTakenForBrotli` guards sound disks. `test/known/x70-*.sh` shows the open case.

## Cost

One library. Nothing for a disk with a partition table or a known file system. Of 100,000 random disks none passed for Brotli, and the longest trial took 85 ms. Of 50,256 disks of 256 MiB
that repeat a short pattern none passed, and the longest took 1.5 s.

## Tried or weighed, and dropped

Stopping after any 64 MiB of output refused 3 of 3,256 patterned disks, one of them filled with 0x0c, which are endless chains of stored blocks. Hence the rule on growth.
Reading ahead in a pipe for the trial would have stalled some random disks until 16 MiB had come.
