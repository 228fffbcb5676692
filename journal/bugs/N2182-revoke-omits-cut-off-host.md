# N2182: `revoke` does not list a host that has long been cut off

## Who found it

A model tester, working on the operator's tools.

## How it showed

A host was paused, and the origins restarted. `revoke` then listed nobody as `not confirmed`, although `hosts` showed that host as
missing and it had not heard of the revocation.

## Cause

`describeKeyUse` went by the roster, which is empty after a start, and drops a host after five minutes.

## Fix

An origin also lists each host that the catalogue has and its roster lacks, unless that host has left the farm.

## Test

`test/known/fixed/n2182-*.sh`, which failed without the fix.

## Cost

A dead host is listed until it is forgotten. So is one that reaches only some origins, even if it has the revocation.

## Tried and dropped

The dashboard's list of missing hosts was weighed as the source. It forgets a host after a day.
