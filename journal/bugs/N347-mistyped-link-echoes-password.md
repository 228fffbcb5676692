# N347: a mistyped link was echoed with its password

## Who found it

A model tester, who was given the fixes of `publish` and `warm` to break.

## How it showed

A link with a space or a quote before it was echoed whole if its password had a `/`, or if a token stood alone before the `@`.

## Cause

N66's patterns knew a login only in a link with no scheme, or with a `:` and no `/`.

## Fix

In text that is not a valid link, everything between `:/` and the last `@` is left out.

## Test

Two more cases in `TestNoMessageHoldsALinksSecrets`. They fail without the fix.

## Cost

Nothing.
