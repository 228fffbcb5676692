# N1201: a long JSON text was published as a disk

## Who found it

A model tester, from the code.

## How it showed

`publish` bound a name to a server's JSON reply of over 68 KiB.

## Cause

Text other than [a page](N665-long-web-page-published.md) was refused only if it was short.

## Fix

Text of any length is refused if it starts as a JSON object or array, and that has no error in the first 68 KiB.

## Test

The two long JSON texts in `TestAFailedDownloadTakesNoName`.

## Cost

A disk of such text needs `--format raw` and whole sectors. Other long text is still published, since disks for tests are often that.
