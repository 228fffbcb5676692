# N601: other traffic on an origin's card crowds it out

## Who found it

A model tester, working on the swarm. It came with the fix of [X28](X28-origins-links-need-slack.md), so 352526e does not have it.

## How it showed

Four streams of a backup shared each origin's link of 250 Mb/s. The origins kept a quarter of it, and reads took up to 4 s.

## Cause

The uplink lets 8 ms of its own recent rate wait at the card. Behind the others' longer queue that lowered the rate, and so the limit.

## Fix

`link/card.go` compares what the interface has sent with what the uplink let through. While others send over a fifth of it, nothing is
held back. The tester's script then had no late read at 41 MB/s, where it had 506 at 12 MB/s.

## Test

`TestAnUplinkHoldsNothingBackWhileOthersSendOnItsCard` fails without the fix. The tests in `link/card_test.go` fail if the backlog is not
carried over, or the wrong count is read.

## Cost

An origin reads `/proc/self/net/dev` four times a second while it sends. On a shared card each guest needs 8 MB/s, as in 352526e.
Traffic on another VLAN of the same card was missed: see [N1102](N1102-backup-on-another-vlan-crowds-out-origin.md).

## What was tried

Without carrying over what had not yet left the sockets, an origin of 8 Mb/s took its own backlog for others', and sent an image up to 1.47 times.
