# N16: `images --check` passed while `farm` showed damage

## Who found it

A model tester, working on the origins part.

## How it showed

One origin reported a rotten piece that it could not repair. The check exited 0, and the disk with the only sound copy was replaced.

## Cause

The scrub's findings reached the origin's health and not its list of images.

## Fix

The list is the census's, and the check reads everything: see [N15](N15-check-passes-torn-backup.md).

## Test

`TestTheCheckReadsEveryOrigin`.

## Cost

See [N15](N15-check-passes-torn-backup.md).
