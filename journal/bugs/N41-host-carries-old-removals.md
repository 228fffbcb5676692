# N41: hosts carried the old farm's removals into the new one

## Who found it

A model tester, working on the operator part.

## How it showed

A node that was cleaned and started before the origins were emptied refused reused names for good. It also made a new origin take its
own store for an old one.

## Cause

A ledger's removed names and its count of removals belonged to no farm.

## Fix

Both are kept with [the farm's ID](N39-old-farms-backup-removes-images.md). An origin ignores the counts and releases of another farm,
and turns its hosts away.

A farm's only origin may come back on an empty disk, and must not lock out its hosts. That looks exactly like a rebuild. So a host
moves when an origin's farm is as large as its own `--origins` and has met in full. It drops the removals. It keeps the names that it
has used, to refuse other bytes under them as it did before, and no longer attaches them from memory.

## Test

`TestAHostThatRunsThroughARebuildJoinsTheNewFarm`, `TestAnOriginThatStartsAFarmOfItsOwnGetsNoHosts`, and the simulation's
`checkRefusals`.

## Cost

A host that still names a retired origin does not follow a rebuild until its `--origins` is right, or its `host.json` is deleted.

## Tried

Dropping the used names too would need no step on any host, but an origin that had lost its disk could then give a name other bytes
unnoticed.

## The same mistake elsewhere

The simulation's seed 11818 showed that a running host which took a new ID forgot its names too, and so got both images of a name that
was bound on two sides of a partition. It keeps them in the same list (`TestAHostThatTakesANewIDKeepsItsNamesToTheirBytes`).
