# N1702: racks that share a row are called warm with one copy between them

## Who found it

A model tester of the core, in [its check of 0.5.0](../testing/core-record-0.5.0.md).

## How it showed

With a rack of six hosts and one of three, `warm --farm --wait` exited 0, and neither rack had the image. With the origin and the small rack away, a guest in the large one hung.

## Cause

Racks of under four hosts are pooled, or folded into another rack's row, so that each piece has all its alternate delegates. Shares followed the rows.

## Fix

A host whose row has other racks' hosts also gets its part of a deal within its own rack. It keeps its share of the row, since requests are still routed to it. Hosts with no rack are unaffected.

Giving each small rack a row was rejected: a lone host would link to a thousand others. Stating a least size in the manual would have left the full rack wrong.

## Cost

Such hosts hold more: in that example up to 26% and 41% of the image, in place of 11%. A host that is alone in its rack holds all of it, and `warm` fails there if that is over a quarter of its cache.

## Test

`TestARackOfAnySizeHoldsEveryKey`. In `test/known/fixed/n1702-*.sh` the small rack's caches cannot hold their shares, and `warm` now says so.
