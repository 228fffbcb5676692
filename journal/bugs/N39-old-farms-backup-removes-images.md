# N39: a backup from before a rebuild removed the new farm's images

## Who found it

A model tester, working on the operator part.

## How it showed

After a rebuild, one origin was started on its last backup. The old farm's removal of `build-1` spread, and `gc` freed the new, tagged
`build-1`.

## Cause

Nothing said which farm a store belonged to, so any origin with the key was merged.

## Fix

The catalogue has a `Farm` fact (`catalog/farm.go`), and every exchange checks it before any other fact.

Origins start apart, on empty folders or on separate copies of a `publish --store` folder, so none can choose the ID alone. Each starts
with a random mark, and those that meet pool their marks. An origin founds the farm only when it has met every member, so two that do
so at once, even on two sides of a partition, share a mark. Two founded farms with no common mark never merge.

A catalogue of an earlier release, and an origin that names no farm, are of the farm `original`. That needs no agreement, so origins
upgrade one by one, and a backup from before the upgrade is still refused by a farm that was rebuilt after it.

An origin that finds another farm at a member's address, and has met no member of its own since it started, may be the wrong one. It
turns away hosts and commands, or a new host would take its word that a name was removed.

## Test

`TestABackupFromBeforeARebuildChangesNothing` and `TestOriginsThatAreUpgradedOrSeededApartAreOneFarm`; `test/formats` for the three
releases; and the simulation, in which a quarter of the seeds are a rebuilt farm that meets the old one's backup and hosts.

## Cost

One more write of `catalog.json` when origins first meet, and one when they found the farm. Two origins that have each taken changes as
a farm of their own can no longer be joined. An origin of an earlier release cannot join a farm that this one founded. If the sound
origin restarts while the wrong one is up, both refuse until one is emptied.

Two farms that were both made by earlier releases have one ID, so a backup from before a rebuild that took place before the upgrade is
not recognised.

## Tried

- One random ID from the first decision: with `--min-origins 1` both sides of a partition could choose one.
- Taking the ID from the hosts: a host that runs through a rebuild would make the new farm the old one.
- Founding at every meeting: the simulation's seed 35 split two origins with no `--peers` by `images --check` alone.
