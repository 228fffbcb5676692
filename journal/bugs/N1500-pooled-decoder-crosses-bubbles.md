# N1500: a pooled decoder crosses synctest bubbles

## Who found it

A model that ran `.ci/run` on a fresh machine.

## How it showed

The `race` lane of `disk/imagedisk` ended with "fatal error: receive on synctest channel from outside bubble", in a test that has no bubble.

## Cause

A zstd decoder has a channel, and a channel belongs to the bubble in which it was made. Two tests decoded pieces in a bubble, and so could leave such a decoder in `piece`'s pool.
Their helper knew that, and ran two collections to empty the pool. That was enough for a `sync.Pool`. The pool had since become a `freelist.List`, which is trimmed by a cleanup
that runs some time after a collection, so the decoder sometimes survived.

## Fix

The tests in bubbles use images in LZ4, whose decoder has no state. The collections are gone. Neither test depends on the codec: one counts loans, and the other counts stored pieces in memory.

Five pools hold a channel: the zstd decoders and encoders, qcow2's decompressors, the NBD client's calls and the buffers for direct reads. Each was patched to record any use from
inside a bubble, and every test with a bubble was run. Only those two tests used one.

Emptying the pool more thoroughly was rejected, since a parallel test can take the decoder while the bubble still runs. One decoder for the whole process, made at its start,
would be immune, but it keeps memory for each processor, which the list was written to avoid.

## Cost

None. The product is unchanged.

## Test

`TestABubbleLeavesNoDecoderBehind`. With zstd in the bubble it gives the same fatal error, when it runs first.
