# N50: an image whose index was lost could not be repaired from its own file

## Who found it

A model tester, working on the origins part.

## How it showed

With its packs gone, publishing the same file again was refused as "other bytes": if `--codec lz4` was left out, or if the image
shared pieces with a parent of another codec.

## Cause

A piece's name depends on its encoder, and only the lost index told which that was.

## Fix

The record names the codec, and a repeat uses it. **An image with pieces of several codecs still cannot be made again from its own file
alone, once its index is lost on every origin.** Publishing the images that it shares pieces with first repairs it, and the refusal says so.

## Test

`TestARepairUsesTheCodecThatTheImageHad` and `TestALostIndexIsNotTakenForOtherBytes`.

## Cost

A field in the record.

## Tried or weighed, and dropped

Only the root's hash is left to test a guess against, so the choices for each piece cannot be searched one by one. Recording them
all would be a second index, in a record that every host is sent. Trying each codec for the whole image fails for any mixture.
Reusing only pieces of the same codec would prevent mixtures, but a pack does not say which of the three zstd encoders made a piece,
and the images that 352526e stored would stay as they are.

Preventing mixtures was then built: `publish` encoded each piece that it found, and reused it only if its own codec gave the same. It
passed the script, and was not kept:

- The script still failed on a store that 352526e had written.
- A next release of 400 MB took 1.8 s, against 0.4 s, in one run each.
- The same image under `--codec lz4` grew the store from 195 to 372 MB, where the manual promises that all pieces are reused.

A second copy of each index, outside the packs, would help only new images too, and only until both copies are lost.

A search was built too, as a trial: it encodes each piece both ways, and guesses where the codec changes. A generated next release of 400 MB had 6,529 pieces and 38 such changes.
The trial tested 1,200 guesses a second. Two changes would take five hours, and 38 give about 10^100 guesses. It could pass the script, which has one change, and repair no real image.
