# N1704: a site's hosts keep to their own full origin

## Who found it

A model tester that checked a record of clients' requests against the promises.

## How it showed

Six guests' reads took 3.4 to 4.0 s behind an origin with 64 Mb/s, while another site's was idle.

## Cause

`queueAt` credited every origin with the queue that relays reported, so no hedge to the idle one was ever due.

## Fix

While an origin of the host's site works, those reports say nothing of other sites' origins. The same reads then took 0.6 to 1.6 s.

## Cost

More bytes cross between sites while a site's origins are full: 133 MB of 166 in the script.

## Test

The scheduler's scenario `relays-tell-nothing-of-other-sites`, and `test/known/timed/n1704-*.sh`.
