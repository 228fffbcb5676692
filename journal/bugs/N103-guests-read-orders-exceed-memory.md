# N103: guests' read orders were outside the budget

## Who found it

A model tester, working on the review part.

## How it showed

100 guests took 225 MiB under `--memory 128M`. They now take 92.

## Cause

Each guest kept up to 5 MB about the pieces that it had read, until its detach.

## Fix

`prefetch.Trails` holds all guests to a sixteenth of the budget. The one that has gone longest without growing forgets its list. It still counts its pieces, so its boot is still timed.

## Test

`TestGuestsTrailsShareOneLimit`. `TestReadingAWholeLargeImageTakesBoundedMemory` now measures the heap, and holds a guest to what it pays for.

## Cost

A sixteenth of 256 MiB lists 175,000 pieces. If more are read in boots at once, some or all of those boots give no profile, and a copy of the disk may be timed as a boot. A guest that has forgotten counts a piece that it reads again as new.
