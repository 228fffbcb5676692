# N1740: publishes wait for each other's leases for ever

## Who found it

A model tester of the operator's tools.

## How it showed

40 publishes ran at once, and half spelled one origin's address differently. None ended, nor did any later one.

## Cause

An origin has 16 leases, and a publisher took them in the order of the addresses as it spelled them. One that names an origin twice also
took two places there.

## Fix

The order is that of the origins' runs, which all publishers see alike. An upload's further leases at one origin need no further place.

## Cost

Publishers of 0.5.0 keep their order, so over 16 publishes at once from both releases can still wait for each other.

## Test

`TestLeasesAreTakenInOneOrderHoweverTheOriginsAreSpelled` and `TestAnUploadTakesOnePlaceUnderAllOfAnOriginsAddresses`. The script that
showed it, with 56 publishes at once, passes too.
