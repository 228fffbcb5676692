# N625: a farm's only origin frees a known host's image after a restore

## Who found it

A model that tested the origins' fixes, at 9d9d585. 352526e has it too.

## How it showed

The only origin was restored from a backup. A host that the backup knew had since kept a disk on a newer image of that backup, and was
off. `gc --keep-last` removed and freed the image.

## Cause

Only another origin raised the hosts' horizons after a restart that could have been a restore. An origin that was alone trusted the
saved ones.

## Fix

An origin that starts with no other member on record raises every known host's horizon to its newest image. A host that first called
after the backup is still unknown, which is [X4](X4-lost-origin-knew-a-host.md). Promise 6 had said that only a backup with every name
escapes notice. That was never true of a lone origin, so it and the known issue now say so.

## Test

`TestAKnownHostKeepsItsImageThroughABackupOfTheOnlyOrigin`.

## Cost

After a lone origin's restart, a host that is down holds back every image up to then, as it already did with two origins.

## Tried or weighed, and dropped

A row for unknown hosts at every start of a lone origin would close the rest, but every restart would then need a `forget` before `gc`
freed anything.
