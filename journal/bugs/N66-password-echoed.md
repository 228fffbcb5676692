# N66: a link without its scheme had its password echoed

## Who found it

A model tester, working on the spec part.

## How it showed

`publish user:password@host/file` printed the password in its error.

## Cause

A path counted as a link only if it held `:/` or `?`.

## Fix

`MayBeLink` also knows `user:password@`, with any characters in the password. The parser's errors use the same test.

## Test

`TestNoMessageHoldsALinksSecrets`. It fails on 352526e.

## Cost

Nothing.
