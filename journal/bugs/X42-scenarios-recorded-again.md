# X42: scenarios were recorded again slower, and the history check had gaps

## Who found it

Models, in the [third](../third-check.md) and [fourth](../fourth-check.md) checks. Another, which made none of the changes, judged them.

## The scenarios

Neither the test nor the system was wrong. Each figure is the time of a transcript's last line, which its script sets.

| Scenario | The figure | What the scheduler adds |
|---|---|---|
| `own-link-recovers` | 1,431 ms, for a piece that is first wanted at 1,330 | About 100 ms |
| `own-link-crawls` | 1,900 ms, from an origin that is scripted to take 1,900 | Nothing |

A recording sets no bar, so the deadline rests on tests such as `TestReadsMeetTheirDeadlineAfterTheHostsOwnLinkCrawled`.

## The history check

It found none of N1 to N146. `TestPromisesHoldThroughMishaps` stages the kinds of fault that did, and the same judge reads the record.

| Mishap | On 352526e |
|---|---|
| Deleted cache | Fails promise 2 (N80) |
| Hanging cache | Fails promise 4 (N73) |
| Failed write-back | Fails promise 5 (N1) |
| Torn backup | Fails promise 6 (N15) |
| Release into a new store | Fails promise 6 (N26) |
| Slow host and dead origin | Fails promise 4 in 2 runs of 7 (N71) |
| Failing cache; hanging or failing store | Passes |
| Restarts under deep queues | Passes, although that release has N13 |

N71 did not show on the check's usual links of 200 Mb/s, nor with a crawl in both directions. N13 did not show with 32 requests on each
of 16 disks either. The stand-in guest has 32 in flight, and the tests that show it have 1,024.

## What is left

Healing an origin's link still ends a host's cut from that origin. No fault lasts over 75 s, and no farm has over 10 hosts. The mishaps
come one at a time, and not among the random faults. [The check's page](../../test/history/README.md#what-it-misses) lists the rest.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The verdict on the scenarios stands. The gaps are no loosening, since the check never
covered them. They are still there, and its page lists them.
