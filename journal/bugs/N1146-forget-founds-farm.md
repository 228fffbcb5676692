# N1146: forget founded a new farm on an empty origin

## Who found it

A model tester, working on origins, at 7483bd7.

## How it showed

After [N807](N807-own-address-rebinds-name.md)'s faults, `forget` of a dead host founded a farm that turned the live host away. A used name then took
other bytes.

## Cause

It was the only change that did not first heed the hosts.

## Fix

It does so too.

## Test

`TestAnEmptyOriginThatIsToldItIsAloneHeedsAHostOfSeveral`.

## Cost

It can wait for a lone origin's first 1.5 s.
