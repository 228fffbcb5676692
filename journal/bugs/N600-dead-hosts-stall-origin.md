# N600: dead hosts stall an origin for 3 s at a time

## Who found it

A model tester, working on the swarm. It came with the fix of [X28](X28-origins-links-need-slack.md), so 352526e does not have it.

## How it showed

Ten hosts of 100 on an origin's Ethernet lost power in the middle of their boots. From 50 s on, about every 25 s, the origin sent
nothing for 3 s.

## Cause

TCP's retransmissions to them waited for ARP. The kernel charges those to the socket, so the uplink took them for a queue at the card.

## Fix

A socket whose bytes have not moved for 500 ms does not count. The tester's script then had no late read of 575, and a worst of 0.47 s.

## Test

`TestAHostThatCannotBeResolvedHoldsNobodyBackForLong`.

## Cost

A host that vanishes in the middle of a piece can still hold the others for 500 ms. A card too slow to move each socket in that time is left to TCP.

## What was tried

With 100 ms, sockets on a card of 8 Mb/s seemed stuck, and the origins sent an image 1.3 times and not 1.1.
