# N240: after two outages, gc removed the newest release

## Who found it

A model tester, working on the operator part.

## How it showed

Each origin in turn took releases with `--min-origins 1`. The last had a lower number than an earlier one, and `--keep-last 1`
removed it.

## Cause

Numbers that were given apart were compared.

## Fix

A name that is bound while an origin is silent is `unranked`, as in [N26](N26-gc-removes-newest-release.md).

## Test

`TestImagesNumberedByOriginsThatWereApartPushNoneOfEachOtherOut`. The simulation judges `--keep-last` in seeds with lone commands
too.

## Cost

As for N26.
