# N805: a web page in UTF-16 with no mark was published

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

The page was bound to a name.

## Cause

Markup was sought only in what `http.DetectContentType` calls text.

## Fix

It is also sought after a start of six ASCII characters in UTF-16.

## Test

`TestAFailedDownloadTakesNoName`.

## Cost

Nothing.
