# X150: fast hosts' shares can exceed their caches

## Who found it

Known before this round.

## How it showed

`warm --farm` fails on the fast hosts of an uneven rack, although the rack has room.

## Cause

Weights follow speed alone. Under load, hosts also measure their speed too low.

## Why it is open

Every host must compute the same weights, also in a farm of mixed releases, so adding caches' sizes changes the protocol.
Two designs that keep the weights' rule were weighed, and not built:

- A host whose share does not fit reports a lower speed. That also gives slow links more to relay, so a refused warming could become late reads.
- A row with such a host places by an equal deal, and routes as before. But a host may have reported its smaller share as done, and one of 0.5.0
  would never take the larger. A rack could then be called warm without a whole copy.

## Test

`test/known/x150-*.sh` is expected to fail.
