# N79: pieces that seven hosts of the rack held were not found

## Who found it

A model tester, working on the core part.

## How it showed

With no origin and over 32,768 pieces, a tenth of an empty host's reads failed.

## Cause

A host knew of holders only from advertisements, which list the newest pieces, and from its routes. For its own share it has no
route in its row, and the search asked only other rows.

## Fix

When no origin may answer, a fetch that has tried all else sweeps the roster: its row first, then every host, 32 in each round.
That needs no knowledge that could be stale. An origin that is linked but silent counts as none after 3 s.

## Test

Its tests are the scenarios `sweep-the-row`, `sweep-the-farm` and `sweep-only-without-origins`. Each fails with its rule switched
off. The older scenarios were written for a farm in which nobody else holds the piece, so the stage answers a sweep with refusals
unless a script shows it. Their scripts are unchanged.

## Cost

A read that nobody can serve sends up to 32 more requests every 0.8 s until its patience ends. In the default minute a sweep
covers about 2,400 hosts.

## What was tried or weighed

Longer lists of advertisements only move the limit, and cost memory on every host.
