# N860: an origin's slow second card stops its fast one

## Who found it

A model tester, working on the swarm. It came with the fix of [X28](X28-origins-links-need-slack.md), so 352526e does not have it.

## How it showed

Each origin reached two idle hosts of 20 by a second card of 2 Mb/s, with a queue of 500 ms. A third of the reads on the other hosts took 2 to 7 s.

## Cause

One uplink added up what waited at all cards, under one limit. While a piece waited at the slow card, nothing left by the fast one.

## Fix

Each interface has its own uplink. When a link comes up, `link/route.go` asks the kernel by which interface it leaves. That interface is
also the one that is watched for [other traffic](N601-backup-crowds-out-origin.md). N860RESULT

## Test

`TestASlowCardHoldsNoOtherBack`.

## Cost

Two netlink requests for each link to an origin. A link keeps its uplink if its route changes. The members of a bond count as one card,
and so do all cards if the origin may not use netlink.
