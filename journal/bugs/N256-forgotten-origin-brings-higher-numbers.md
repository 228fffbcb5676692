# N256: gc removed the newest release when a forgotten origin came back

## Who found it

A model tester, working on the operator part.

## How it showed

This is [N240](N240-gc-removes-newest-after-two-outages.md) by way of `forget`, and outlived its first fix.

## Cause

The newest release was ranked, since no member was silent, and the latecomers' higher numbers counted as surely newer.

## Fix

When a number turns out to have been used twice, each unranked name's earliest place drops to the lowest among them.

## Test

`TestWhatAForgottenOriginBringsBackPushesNoNewerImageOut`.

## Cost

As for N26.

## Tried or weighed, and dropped

The first fix raised the latecomers' ranks, which protected only them.
