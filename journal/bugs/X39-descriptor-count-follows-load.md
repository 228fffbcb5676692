# X39: a soak could fail on an origin's descriptors with no leak

## Who found it

A model, in [the fourth check](../fourth-check.md). Another, which wrote none of the changes below, judged them.

## Cause

An origin keeps a pack open for 10 s after a read, so 12 to 23 of its descriptors follow the last seconds' load. The rule allowed the
median to grow by 16.

## Fix

The test was wrong. Under load it leaves out one descriptor for each pack that exists. A second one, or one of a deleted pack, counts.
Every soak then ends with 25 s of rest, in which all descriptors count, and must come within the same bound of the early median without
packs. So packs that are never closed fail it.

## Test

`TestOnlyPacksAndALimitedDisksOwnSegmentsGoUncounted`, and "packs that stay open" in `TestRules`.

## Cost

25 s for each soak. Packs that pile up only under load, and close at rest, go unseen; the store bounds them at 256.

## Runs

In two soaks of under 4 minutes on 3 shared cores, the origin's medians were 35 to 40, and it rested with 36. The shorter one (seed 1071113812)
**failed the rule for memory**, which is unchanged: a host with a budget of 256 MiB went from 137 to 212 MB. In the other, that host was
level at 209 to 213 MB from its second quarter, so it was probably still filling its budget. No longer soak has been run since.

## The earlier changes

| Change | Verdict |
|---|---|
| 588104b judged memory only at rest | Looser. ece740c restored the medians and kept the new rule too |
| 5408fcd left out all overlays' segments | Looser. 565061b leaves out only 64 for each attached disk with a limit, and two planted leaks fail it. That is enough |
| de56fbf has a liar spoil the marks in a committed piece | The test was wrong: it took its own lie for a leak. `TestALiarIsBlamedOnlyForLeaks` shows that real leaks still fail |
| The check could fail by [X11](X11-killed-gc-spares-freed-image.md) | The system was wrong. The rule was never changed |

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The verdicts stand: every descriptor counts at rest, and planted leaks fail the rule.
The short soak's failure on memory is still unexplained, since this judgement ran no longer one.
