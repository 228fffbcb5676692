# N1748: sixteen idle contributors stop every release

## Who found it

A model tester of the operator's tools.

## How it showed

Sixteen contributors' publishes waited for their sources. Every other publish waited with them.

## Cause

All keys shared an origin's 16 leases.

## Fix

Contributors have 16 of their own. They can still hold up each other, as publishers can, and the manual now states the limit.

## Cost

An origin serves up to twice as many uploads at once.

## Tried

Ending idle leases was [dropped before](X24-stalled-publish-starves-gc.md), since a slow pipe cannot be repeated.

## Test

`TestContributorsHoldUpNoRelease`. The script that showed it passes too.
