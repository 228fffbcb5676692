# N1103: a crawling origin makes a host keep its dead link to the other

## Who found it

A model tester, working on the swarm. 352526e has it too.

## How it showed

On a farm of one host, one origin was down to 2 Mb/s, and the other was cut off for 8 or 15 s. A second after its return, new reads took 4.5 or 11 s.

## Cause

The host took the slow origin's answers for a sign that its own link was full. So it kept the dead link for a minute, and left it to TCP's back-off.

## Fix

Slow answers explain a silence only up to 2 s and three times their own transit. With cuts of 4 to 20 s, the tester's script then had no late read in eight runs.

## Test

The scheduler's scenario `crawl-explains-only-so-much`, which fails with the rule switched off.

## Cost

A host whose own link is full may dial again a link on which TCP has been retransmitting for several seconds.

## What was tried

A bound of four transits alone hung up on a slow origin in the scenario `own-link-crawls`.
