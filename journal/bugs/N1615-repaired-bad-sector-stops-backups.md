# N1615: a repaired bad sector stops every backup

## Who found it

A model tester, of the operator's tools.

## How it showed

After `verify` had repaired the piece, each `backup` exited 1 and deleted its copy.

## Cause

The pack with the bad sector stays in the store, and the copy gave up at the first error.

## Fix

After a read error, the file is copied block by block, past the page cache, with zeros for what cannot be read. The check then says whether
anything is lost.

## Cost

That one file is read in blocks of 4 KiB.

## Test

`test/system/backup/works-after-bad-sector-is-repaired.sh`.
