# X150: fast hosts' shares can exceed their caches

## Who found it

Known before this round.

## How it showed

`warm --farm` fails on the fast hosts of an uneven rack, although the rack has room.

## Cause

Weights follow speed alone. Under load, hosts also measure their speed too low.

## Why it is open

Every host must compute the same weights, also in a farm of mixed releases, so adding caches' sizes changes the protocol. It was not attempted.

## Test

`test/known/x150-*.sh` is expected to fail.
