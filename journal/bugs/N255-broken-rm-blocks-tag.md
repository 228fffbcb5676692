# N255: a notice of a removal never ended once any origin had been retired

## Who found it

A model tester, working on the operator part.

## How it showed

This was a cost of the fix of [N31](N31-tagged-image-removed-after-crash.md). After an `rm` that broke off, `tag` of that image
exited 75 for good.

## Cause

Any forgotten origin might have made the removal, even one that was forgotten long before.

## Fix

A notice carries the sum of the members' counts, and ends unless an origin has been forgotten since.

## Test

`TestANoticeLapsesUnlessAnOriginHasBeenForgottenSince`.

## Cost

If the origin that was making the removal is then forgotten, the image still cannot be tagged.
