# N15: `images --check` passed an origin that had only the record

## Who found it

A model tester, working on the operator part.

## How it showed

An origin was restored from a backup that had rc2's record and not its packs. The check passed at once, the other origin was
replaced as the runbook says, and rc2 was gone.

## Cause

An image counted as held if its record file existed. The first walk of the images came a minute after the start, and the check
ignored it.

## Fix

Each origin keeps a census (`origin/census.go`). It walks every image at the start, and again whenever a pack goes or a copy fails a
read. It lists an image as held only once it has found it whole, and fetches what is lacking at once.

The check first compares those lists, which is quick. Then each origin reads from its device all that `gc` would keep, repairing as
it goes, and the lists are compared again, with the same processes answering.

## Test

`TestATornBackupIsNotCountedAsHeld` and `TestTheCheckReadsEveryOrigin`.

## Cost

The check takes as long as reading the largest store, and shows its progress. It needs every origin upgraded. Each `gc` that deletes
a pack is followed by a walk of the indexes.

## Tried or weighed, and dropped

Taking an incomplete image out of what `attach` can resolve would stop every boot on a lone origin for one bad piece that no guest
may read. Hosts get such a piece from another origin, or fail that read.
