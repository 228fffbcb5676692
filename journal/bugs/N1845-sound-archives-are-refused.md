# N1845: sound archives are refused

## Who found it

A model that tested the fixes of files and formats.

## How it showed

`publish` refused a tar or zip with a link to one of its own folders, and an OVA whose manifest was padded with zeros, in lower case or in UTF-16.
0.5.0 takes them all.

## Cause

The fix of N1571 knew only files, so a link to a folder seemed to lead out of the archive. That of N1573 knew one spelling of a manifest.

## Fix

A link may lead to a folder that holds a member, and those spellings are read. A manifest with MD5, with lines from `sha256sum`, or with the builder's
absolute paths stays refused, since its checksums would go unchecked.

Two refusals misled, and now give their true reason. An OVA that names a file by URL was called truncated. A packed overlay with `--base` was told to put
a backing file where that already was.

## Test

`test/known/fixed/n1845-*.sh` and `TestASeedIsNotPublishedInPlaceOfADiskThatIsMissing`.
