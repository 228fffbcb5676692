# N1662: a witness shows an empty farm

## Who found it

A model tester that watched the live page in a browser during faults.

## How it showed

Its page and metrics said that no host was up and no image published.

## Cause

It served an origin's view, although no host reports to it.

## Fix

Its page gives only its own state, and points to the origins. Its metrics leave out hosts, VMs and reads, whose zeros would also have silenced the
alerts that take a minimum.

## Cost

Those series are gone from a witness.

## Test

`TestThePageSaysWhatWorksWhileMembersAreAway`, in a browser, and `TestAWitnessCountsNoHosts`.
