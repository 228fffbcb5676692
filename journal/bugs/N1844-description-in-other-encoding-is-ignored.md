# N1844: an OVA's description is ignored unless it is in UTF-8

## Who found it

A model that tested the fixes of files and formats.

## How it showed

A disk with a `parentRef` was published as a whole disk if the description was in UTF-16, ISO-8859-1 or US-ASCII. Chunks and missing files escape the same
way. 0.5.0 reads no description at all.

## Cause

Go's XML decoder refuses any declared encoding but UTF-8, and its error was dropped.

## Fix

Wide text is narrowed, the declaration is dropped, and the decoder is lenient. A file name with bytes of a legacy encoding is not looked for. A description
that is no XML is still passed over, and only the manifest notices damage to it.

## Test

`test/known/fixed/n1844-*.sh` and `TestAnApplianceMustAgreeWithItsOwnManifestAndDescription`.
