# N126: a hung XFS disk was ready

## Who found it

A model tester, working on the machines part.

## How it showed

The device hung for 45 s, and so did guests' flushes, while `/readyz` answered 200.

## Cause

The probe only dirtied a cached page.

## Fix

The probe syncs.

## Test

`TestTheProbeReachesTheDevice`.

## Cost

Every 3 s, one `fdatasync` of one block on an origin, and two on a node. A disk so busy that this takes 10 s counts as hung.
