# N860: an origin's slow second card stops its fast one

## Who found it

A model tester, working on the swarm. It came with the fix of [X28](X28-origins-links-need-slack.md), so 352526e does not have it.

## How it showed

Each origin reached two idle hosts of 20 by a second card of 2 Mb/s, with a queue of 500 ms. A third of the reads on the other hosts took 2 to 7 s.

## Cause

One uplink added up what waited at all cards, under one limit. While a piece waited at the slow card, nothing left by the fast one.

## Fix

Each interface has its own uplink. While a link sends, `link/route.go` asks the kernel twice a second by which interface it leaves.
That interface is also the one that is watched for [other traffic](N601-backup-crowds-out-origin.md). The tester's script then had no late read in three
runs, and a worst of 0.98 s. A fourth shared its cores with a farm of 100 hosts, and had 88. Those had the rules of c7a6151 too. Without them it took 1.20 s.

## Test

`TestASlowCardHoldsNoOtherBack` and `TestALinkFollowsItsRouteToAnotherCard`.

## Cost

An origin makes two netlink requests a second for each busy link, which was not timed. The members of a bond count as one card,
and so do all cards if the origin may not use netlink.

Two VLANs of one card have an uplink each, and so get half of a full link each, whatever their loads. With twelve guests on one and four on the
other, a tester's worst read took 2.36 s, against 2.00 s before.

## What was tried

Asking only when a link comes up changed nothing, since the script moves the routes later, as a failover does.
