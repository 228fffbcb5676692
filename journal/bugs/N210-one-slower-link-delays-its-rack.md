# N210: one host with a slower link can make its rack's reads late

## Who found it

A model tester, working on the core.

## How it shows

One host has 100 Mb/s, and both origins are up. On 352526e the other hosts' reads took 2.8 to 5 s.

## Cause

Most of it was [N71](N71-slow-host-delays-others.md). What is left has not been traced.

## State

Narrowed, and open. In ten runs on a shared machine since that fix, the worst read took 1.64 to 2.63 s, and 0 to 38 of about 9,000
were late. `test/known/n210-*.sh` shows it sometimes.

Two runs since the fix of N209 had no late read, and a worst of 1.88 s.

## Test

The scenario `relays-tell-nothing-of-queues` covers N71's part. A simulated copy of this case passed on 352526e too, so it was not kept.
