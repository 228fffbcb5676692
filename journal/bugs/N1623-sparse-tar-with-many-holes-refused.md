# N1623: a sparse tar with many holes is refused

## Who found it

A model that tested publishing.

## How it showed

A disk with 45,000 holes failed with "sparse map too long".

## Cause

`archive/tar` takes maps of up to 1 MiB.

## Fix

That package now parses only the headers. `tarReader` reads the maps and the data, for archives and container disks, with up to 16 million holes. PAX's obsolete sparse formats 0.0 and 0.1 keep the old limit, and the refusal says so.

## Cost

16 bytes of memory for each hole.

## Test

`TestASparseTarIsReadHoweverManyHolesItHas` and `test/known/fixed/n1623-*.sh`.
