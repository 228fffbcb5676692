# X205: an origin's memory grows with its publishes

## Who found it

A model tester saw an origin grow by 19 MB in 700 publishes. It was not known whether that is a leak.

## What was measured

A lone origin took 6,000 tagged publishes of 4 KiB, with `gc --keep-last 5 --grace 0` after every hundred. The live heap is from
`GODEBUG=gctrace=1`. This was one run.

| Publishes | Anonymous memory, MB | Live heap, MB | `state.json`, KiB |
|---|---|---|---|
| 500 | 20 | 5 | 332 |
| 2,000 | 26 | 5 | 728 |
| 4,000 | 32 | 7 | 1,192 |
| 5,000 | 40 | 14 | 1,420 |
| 6,000 | 35 | 8 | 1,656 |

## Verdict

No leak showed. The low points of the live heap rise by about 0.5 kB a name, which is twice a removed name's record. Those are kept
for ever, and promise 8 says that memory follows the number of names. Nothing was changed, and no test was added.

The process grew by about 3 kB a name, and by 3 to 6 in [an earlier run](../testing/operator-0.5.0.md). The manual's rule for sizing
an origin left names out, and now allows for them. The limit of 250,000 names was not tried.
