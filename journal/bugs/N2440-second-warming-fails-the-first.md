# N2440: a second warming fails one that needs equal shares

## Who found it

A model tester, working on the core, as it read [X150's fix](X150-fast-hosts-share-exceeds-cache.md).

## How it showed

Fourteen `warm --farm --wait` commands for one image began within 2 s, on racks whose fast hosts had no room for their shares by speed.
21 of 154 exited 1, and blamed the hosts' caches. One other command at the wrong moment is enough. No warming passed wrongly.

## Cause

Each command's first order is for shares by speed, and the latest order decides an image's deal on a host. An earlier order for equal
shares was then judged by a share that it had not asked for, and which did not fit.

## Fix

When an order by speed undoes an image's equal deal, the host ends its earlier orders for that image, and says why. Their commands then
order equal shares. That does not count among their three rounds, since each command undoes the deal only once.

## Test

`test/known/fixed/n2440-*.sh` failed three times of three before the fix, and `TestAWarmingByEqualSharesOutlastsAnyNumberOfOtherWarmings`
fails without the command's half of it. The script can miss the bug if its first command ends too soon, but no timing fails it.
Under the first load, all of 252 commands then exited 0, and each rack held every piece.

## Cost

A warming that used to fail takes further rounds, which fetch nothing twice. Reads, writes, attaching and plain publishing are not touched.

## Tried and dropped

Ending only the orders for equal shares left 4 failures in 182, since an order by speed can also be done under another's equal deal.

Keeping an image's equal deal for good was weighed. An operator could then not mend a failed equal deal by raising the fast hosts' `--cache-size`.
