# N243: `verify` passed a store whose catalogue was damaged

## Who found it

A model tester, working on the operator part.

## How it showed

With `catalog.json` or `hosts.json` damaged it exited 0, and so vouched for a backup that had lost its tags.

## Cause

It read them only for hints.

## Fix

It reads both, and exits 1 if either is damaged.

## Test

`TestOperatorsDay`, which had expected 0 there.

## Cost

Nothing.
