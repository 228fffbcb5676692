# N1100: a slow queue in an origin's own kernel stops its other links

## Who found it

A model tester, attacking [N860](N860-slow-card-holds-origin-back.md)'s fix. It came with the fix of [X28](X28-origins-links-need-slack.md), so 352526e does not have it.

## How it showed

Two idle hosts of 20 were limited to 2 Mb/s by a traffic class on each origin's card, or reached by a slow second card that a rule on ports picked.
On the other hosts, 203 of 493 reads took over 2 s, and the worst 7.2 s.

## Cause

An uplink takes all that waits for one interface for one queue. It did not know of classes, and asked for routes without the connection's ports.

## Fix

The question about a route has the protocol and the ports. A card whose root queue has classes is left to TCP, like one that other programs share.
The kernel is asked about that in the background, since the answer waits while any interface is reconfigured. Both forms of the tester's script then had no late read, and a worst of 0.87 s.

## What the first fix left

A slow way that the origin cannot look up: a route that a firewall's mark picks, one slow member of a bond, or classes below a VLAN or another queue.
Only the first was staged, in `n1100-unseen-slow-queue-holds-origin-back.sh`: 47 of 897 reads were late, up to 3.7 s, and none on 352526e.
X28's fix stays, because that bug needs no special set-up.

## Test

`TestARouteMayDependOnAConnectionsPorts`, `TestTheKernelSaysWhetherACardHasClasses` and `TestAnUplinkHoldsNothingBackWhileItsCardHasSeveralQueues`.

## Cost

An origin that sends makes four more netlink requests a second for each card. On a card with classes each guest needs 8 MB/s, as in 352526e.

## What was tried

Telling queues apart by which pieces overtake which would cover every kind. Nothing overtakes while the uplink holds all back, so a second design let a trial
piece past a full uplink, and stopped counting the senders that it overtook. That cured the tester's case, at 1.6 s. But in `fixed/n213` a slow origin then sent
1.35 to 1.64 copies of the image, and not 1.05, so it was dropped.

## The last fix

A link's bytes count toward the card's queue only for 100 ms after it was last let through, whatever holds them. See [origin-pacing](../origin-pacing.md).
The script is now in `test/known`. An origin behind a bridge or in a container still cannot see other traffic on its card, which the promise now says.

## State before it was traced

Open on hosts that are short of processors. With the whole farm on two cores, the script [still has late reads](../testing/uneven-farms.md).

## How it was closed

What was left had the cause of [N402](N402-origins-hung-disk-makes-reads-late.md): busy hosts hedged late. It has the same fix and tests.
[Tracing the late reads](../late-reads.md) has the runs. The script is in `test/known/timed`.
