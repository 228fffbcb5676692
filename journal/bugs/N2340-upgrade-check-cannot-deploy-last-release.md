# N2340: the upgrade check cannot deploy 0.5.0

## Who found it

A model tester of the operator's tools.

## How it showed

`packaging/check-upgrade` failed at its first publish, since the origins waited for a witness.

## Cause

It was written for the upgrade from 0.4.0, whose guide had no witness.

## Fix

It deploys and upgrades the witness with the rest. After each machine, the commands of both releases must move a tag.

## Test

The check itself, run once. It passed every step of the upgrade. Its last publish then failed on slow members, on a crowded machine. The cause of
that is not confirmed, and the new host's job has not run.

## Cost

None.
