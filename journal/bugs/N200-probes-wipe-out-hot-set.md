# N200: health probes wiped out the hot set

## Who found it

A model tester, working on the core.

## How it showed

Ten probes of one sector beside three boots left no hot set, and 32 deleted the boots' profiles.

## Cause

The sample was chosen by day and hash alone. A record counted as short beside the upper quartile, which was a probe's once most
records were.

## Fix

A record of under 64 pieces comes last in the claim to a place, which still does not depend on the order of arrival. It is also
left out of a plan if any record is 16 times as long.

## Test

`TestNoNumberOfProbesDisplacesABoot`. It fails without the fix.

## Cost

If an image's guests come to read under 64 pieces, its plan stays that of the earlier, longer boots.

## What was tried or weighed

Judging by the longest record alone would let one large scan push out every real boot.
