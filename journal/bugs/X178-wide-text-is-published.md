# X178: a page or JSON in UTF-32 or UTF-16 is published as a disk

## Who found it

A model that tested the origins.

## How it showed

An error page in UTF-32, or JSON in UTF-16 with no byte order mark, took the name.

## Cause

Pages and JSON each had their own partial handling of wide text.

## Fix

The head is decoded once, from whichever form gives a mark or two ASCII characters, and then judged as UTF-8.

## Cost

Nothing.

## Test

`TestAServersMessageIsRefusedInEveryFormOfUnicode` and `test/known/fixed/x178-*.sh`.
