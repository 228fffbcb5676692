# N71: one slow host made a healthy host's reads late

## Who found it

A model tester, working on the core part.

## How it showed

With one host of ten receiving at 2 Mb/s and one origin down, a third of a healthy host's reads took over 2 s, and up to 7, on
idle cores.

## Cause

A relay says how long a piece took to come from the origin, and hosts took that for the origin's queue. The slow host's own link
was in that time. A fetch waits eight times the queue before it asks an origin for a second copy, so each late piece put off the
request that would have gone round the slow host.

## Fix

A host believes only its own waits at an origin: its pieces and its pings. The relay's figure is kept for a guest's statistics
alone. The case now gives no late read of 1,024, and a worst of 0.71 s.

The other estimates were checked for the same fault. A slow origin inflates only its own queue. `quickestAnswer` is a minimum,
which one peer cannot raise. `peerQueue` and `demandRoom` can be moved by a slow peer, but they bound what is in flight, and put
off no deadline.

## Test

The scenario `one-relay-tells-nothing-of-queues`. It has the script that recorded the fault as a rule, so
it fails on 352526e. `relays-wait-for-origins` now learns of the queues from the origins themselves, and has the same outcome.

## Cost

A host that is no root for what it waits for pings the origins as its deadline nears. In the simulator, busy origins still send
each piece 1.000 times, and the worst read while origins pause in turn went from 1.25 to 1.30 s.

## What was tried or weighed

Leaving out only the word of the peer that a fetch waits for is too little, since a healthy delegate passes on a slow root's
figure. A median of the reports fails when the slow host is the only one that has to ask. A simulated test did not fail on the old
code, because the simulator slows both directions of a link, and such a host is soon suspected.

## What went wrong with the first fix

It believed no relay at all, and so full origins sent each piece three times ([N213](N213-full-origins-send-second-copies.md)). A host
now believes what most of its relays say, if they are more than may have failed. The case then gives a worst read of 0.87 s. So does
one with three slow hosts of 30 in three racks, where 352526e had 31 late reads.
