# N446: a link whose scheme lacks its colon was echoed with its password

## Who found it

A model tester, working on the operator's tools.

## How it showed

`publish https//ci:SECRET@host/x.raw` printed the whole link in its error.

## Cause

[N347](N347-mistyped-link-echoes-password.md) again. `MayBeLink` had patterns of its own, narrower than those that hide secrets.

## Fix

Text with an `@` counts as a link whenever `WithoutSecrets` would change it, and a login after `//` is hidden like one after `:/`.

## Test

Three more cases in `TestNoMessageHoldsALinksSecrets`. They fail without the fix.

## Cost

The message for a missing file whose path has `//` before an `@` leaves out what is between them.
