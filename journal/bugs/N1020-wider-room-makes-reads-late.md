# N1020: room for the farthest origin made reads late

## Who found it

A model tester, checking the last changes. It came with c7a6151, an attempt at [N760](N760-paused-near-origin-hides-distance.md), and was never released.

## How it showed

Nothing failed. One origin was near and the other 120 to 145 ms away, and their links gave each of twelve guests 4.3 MB/s. Three runs of seven
had late reads, of up to 2.64 s. At e6407e2 the worst of five took 1.74 s.

## Cause

Suspected, and not traced: guests' room went by the farthest origin, so more requests queued at the full origins, and stayed at the far one.

## Fix

All of that attempt is undone, and the scheduler is that of e6407e2.

## Test

The scenario `a-far-origin-beside-a-near-one-adds-no-room`, which fails with c7a6151. Under full origins a guest's room there stays at 11 pieces,
where it now shrinks to 2. It pins the suspected cause, and does not show a late read.

## Cost

N760 and [N862](N862-empty-near-origin-hides-distance.md) stay open.
