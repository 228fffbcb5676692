# N303: a trim fails on a full XFS after the node's restart

## Who found it

A model tester, who was given the fixes of the overlay and the cache to break.

## How it showed

A guest that had outlived a restart on a full XFS got ENOSPC for a trim of 100 MiB. Without the restart it succeeded.

## Cause

The first change after each `Open` creates a receipt, which N1's fix added, and XFS makes no file when it is nearly full.

## State

Open, with no fix tried. `test/known/n303-*.sh` shows it. Keeping the last receipt over a restart would do.
