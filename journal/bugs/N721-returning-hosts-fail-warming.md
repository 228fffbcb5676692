# N721: hosts that came back during a warming failed it

## Who found it

A model tester, who was given the fixes to the commands on a host to break. It came with
[N640](N640-warm-leaves-out-absent-hosts-share.md).

## How it showed

A rack came back from a reboot, host by host, while the command waited for another. It exited 1 with "raise --cache-size", and a repeat
exited 0.

## Cause

The first hosts stood in for all the others, which did not fit. An order kept that failure after the share had shrunk.

## Fix

A failure for lack of room follows the placer. Once the share is placed, the host says so, and the command gives a new order. If hosts
are still away at the end, it exits 75 and says that.

## Test

`TestAnOrderThatFailedForAnAbsentHostsShareIsGivenAgainWhenThatReturns` and `TestAWarmingThatFailsOnlyForAbsentHostsIsWorthRepeating`.

## Cost

It takes one of the command's three orders. An older command exits 1 in both cases.
