# X139: a witness's folder takes a publish, or outlives a rebuild

## Who found it

[A model tester](../testing/breaking-the-log.md), in earlier testing.

## How it showed

`publish --store` into a witness's folder kept the witness from starting. A rebuild that missed the witness kept the old names, with no pieces.

## Cause

Nothing marked the folder. Empty origins take the witness's log.

## Fix

A witness leaves a file `witness`, and `publish --store` refuses that folder.

A rebuild that misses the witness still keeps the names. Two origins whose disks were lost start with the same folders, settings and messages. They must keep the names, or a name could get other bytes, and a repeated publish repairs each image. So only the operator can tell the two apart, by emptying the witness too.
What could be fixed was the refusal, which blamed codecs. A publish of other bytes under a name whose index no origin has now also names this cause and its cure.

## Test

`fixed/x139-publish-into-witness-folder-stops-it.sh`, and `fixed/x139-rebuild-that-misses-witness-keeps-names.sh`, which also follows the cure. Its first form failed without the new words.
