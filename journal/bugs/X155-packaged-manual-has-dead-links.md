# X155: the packaged manual links to files that the package lacks

## Who found it

A model that followed the manual as a newcomer.

## How it showed

Over twenty links in the installed manual led nowhere.

## Cause

The manual links to the journal, the code and the benchmarks, which are not packaged.

## Fix

The package's copy of the manual gives each such file's path in the source, in place of the link. Packaging the files was rejected, since their own links lead on through the whole tree.

## Cost

None.

## Test

`packaging/check` follows every link of the packaged manual.
