# N118: a publish that met an origin's stall exited 1

## Who found it

A model tester, working on the review part.

## How it showed

After a stall of 30 s, `publish` said "unreadable request: i/o timeout" and exited 1. The same command then succeeded.

## Cause

The stalled upload filled the connection's window, so other requests' bodies could not arrive. The origin blamed the caller for
every failure to read one.

## Fix

A body that does not arrive in time gets 503, and so exit code 75.

## Test

`TestARequestThatStallsIsNotBlamed`. It fails on 352526e.

## Cost

Nothing.
