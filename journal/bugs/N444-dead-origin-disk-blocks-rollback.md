# N444: an origin's dead file system blocked `--min-origins`

## Who found it

A model tester, working on the operator part.

## How it showed

One origin's XFS shut down, so that reads failed too. Every later `tag`, `publish` and `commit` with `--min-origins 1` failed until that
origin was stopped.

## Cause

After a failed write the origin read `catalog.json` back to see whether it had changed. If it could not, it said that the change might yet
take effect, and no command does without an origin that says so.

## Fix

A write that never reached its rename has changed nothing, so the origin says that.

## Test

`TestADeadDiskIsKnownToHaveTakenNoChange`.

## Cost

None. The one command whose rename meets the failure still says that it may have been made.
