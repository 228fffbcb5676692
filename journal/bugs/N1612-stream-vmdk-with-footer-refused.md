# N1612: a stream VMDK with a footer is refused as damaged

## Who found it

A model that tested publishing.

## How it showed

The usual disk of an exported OVA or box was refused.

## Cause

QEMU gets a descriptor that the publisher writes, and seeks the extent's footer by the length of that descriptor's file.

## Fix

The descriptor's file is given the extent's length, as a hole. The publisher checks the footer, the tables and the grains' markers itself.

## Cost

Nothing.

## Tried or weighed, and dropped

Opening the extent directly would let QEMU read the names in the image's own descriptor.

## Test

`TestACutOrDamagedFileGivesItsDiskOrNothing` and `test/known/fixed/n1612-*.sh`.
