# N106: requests of 32 MiB were charged 4

## Who found it

A model tester, working on the review part.

## How it showed

Four guests with requests of 32 MiB took 188 MiB under `--memory 128M`. They now take 110.

## Cause

A request was charged at most half of the shared pool, whatever its buffer took.

## Fix

Every buffer is charged in full, and a request that is longer than `Device.Longest` is served in parts. NBD uses one buffer of 1 MiB. A simple reply cannot report an error once it has begun, so such a read is done once to find errors and again to send it. Ending the connection at any error was rejected: one unreadable piece would cost the guest its disk.

## Test

`TestRequestsLongerThanTheBudgetAreServedInParts` and `TestAFailedPartFailsItsRequestAndNotTheConnection`. `TestDeepQueuesOnLittleMemory` has the budget as its limit.

## Cost

Only budgets under 1 GiB are affected. There, a long read without chunks is read and counted twice, and a long write holds up its connection's later requests. A long write that fails may have changed its first parts.
