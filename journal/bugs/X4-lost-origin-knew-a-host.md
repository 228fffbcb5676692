# X4: a lost origin was the only one to know of a disk (narrowed, open)

## Who found it

Known before this round.

## How it showed

A host attached an image through one origin while the other was down, and was then switched off. That origin was forgotten or replaced,
and `gc` freed the image.

## Cause

The other origin had an older horizon for the host, or had never heard of it.

## Fix, and what stays open

The first case is fixed. When an origin is forgotten, or joins on an empty disk, every known host's horizon rises to the newest image,
so `gc` waits for each.

The second stays. No machine that is up has any trace of that host, so this is the same as a farm without it, in which `gc` must free
the image. The same holds for an origin that is restored from a backup, which looks like a restart, and for the same bytes published
anew under a lost name. `forget` of a host is the operator's word that its disks are gone.

## Test

`TestAnImageThatAHostGotFromALostOriginIsSpared` for the first case. The script `x4-forgotten-origin-alone-knew-host.sh` shows the
second.

## Cost

After an origin is added, replaced or forgotten, a host that is down holds back every image up to then, and not only those of its time.

## Tried

Refusing a host until every origin has heard of it would close the second case, but no new host could boot while an origin is down.
