# N1621: a distant origin stops tags during the upgrade from 0.4.0

## Who found it

A model tester, working on the operator's tools.

## How it showed

With origins 160 ms apart, no tagged job started between steps 4 and 5.

## Cause

Two calls to the old origin shared the 300 ms that a name may wait.

## Fix

A tag gets its usual 2.5 s.

## Test

`fixed/n1621-distant-origin-stops-tags-in-upgrade.sh`.
