# X8: an empty origin with no `--peers` bound a used name again

## Who found it

It was already known. The simulation's seed 11235 found it.

## How it showed

Two origins had learnt of each other from a command. One came back on an empty disk where nobody reached it, and took a `publish` that
named only it.

## Cause

Only its disk had said that it was one of several.

## Fix

Commands no longer make members. A farm of several origins takes changes only when each has `--peers`, so an origin that has ever taken
one knows its farm without its disk. A farm that was formed without the setting still keeps in step and boots guests, and its refusal
names the setting. That also ends a fault in which a forgotten origin with no `--peers`, back on a backup, made `publish` wait for a
retired one.

An origin that loses its disk and its `--peers` together is a new farm. The old farm's origins and hosts then [refuse
it](N39-old-farms-backup-removes-images.md).

## Test

`TestSeveralOriginsTakeChangesOnlyWhenEachHasPeers` and `TestAFarmThatWasFormedWithoutPeersStillBoots`. The simulation no longer
excuses the case.

## Cost

Two origins that were started without `--peers` must be restarted with it before the next `publish`, `tag`, `rm` or `gc`.

## Tried

[doubt.md](../doubt.md) has the options that were weighed before.
