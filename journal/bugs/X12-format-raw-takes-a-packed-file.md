# X12: `--format raw` bound a packed file that had no packed name

## Who found it

It was known from [sources.md](../sources.md).

## How it showed

A packed file or an image that happened to be whole sectors long was published as it was under `--format raw`. Also, a writer that takes no locks
was noticed only if it wrote during the publish.

## Why it was accepted at first

A guest can write a whole packed file at the start of its disk, so no test of the bytes can tell the two apart, and refusing seemed to leave no way to
publish such a disk. An idle writer leaves one whole state of the file. But users give `--format raw` for files that they only believe to be raw, and
that one state may be half of a download.

## Fix

[Only `--force-raw` ignores a header](../judging-sources.md), and [a file that is known to be open for writing is refused](../proving-sources.md).

## Test

`TestNoContainerIsPublishedAsARawDisk` and `TestAFileWithAnIdleWriterNeedsAChecksum`.
