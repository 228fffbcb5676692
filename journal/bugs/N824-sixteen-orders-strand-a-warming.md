# N824: sixteen later orders stranded a waiting `warm --farm`

## Who found it

A model tester, working on the commands of a host. 352526e has it too.

## How it showed

Every host had the image, but the command waited for ten minutes and exited 75.

## Cause

A host forgets its oldest order by arrival. An origin kept the one that was still being polled, and so never passed it on again.

## Fix

An origin passes an order on again, at most every 3 s, while a host's report is full of orders and lacks it. It remembers up to 1,024,
so that many waiting commands do not each seem new at every poll.

## Test

`TestAnOrderThatAHostHasForgottenIsPassedOnAgain` fails without it, and the tester's script passes.

## Cost

With over 16 commands waiting at once, hosts take turns at their orders, and each turn checks the share afresh. That was not timed.

## Tried or weighed, and dropped

Having the origin forget in the hosts' order is not exact, since two origins may hear orders in different orders.
