# N1160: the upgrade check expected a refusal that no longer comes (no promise broken)

## Who found it

A model tester, working on the operator's tools.

## How it showed

`packaging/check-upgrade` failed from 352526e.

## Cause

It expected an old origin to refuse a new `publish`, which now works.

## Fix

It expects that of `images --check`, as the changelog says. The product is unchanged, and the script is its own test.
