# A busy host must see that its link is full

## The problem

[N209](bugs/N209-relaying-breaks-sizing-rule.md) and X29 had become worse than in 0.4.0. Their hosts have links of just 5 MB/s, and a guest's 16 reads need 1.1 s of that.

A throwaway build logged each tick. In the first two seconds, the three hosts that were examined received 3.6 to 4.9 MB for other hosts, which is up to a second of their links.
A host stops taking on such work once most answers have queued for 10 ms, plus its allowance for starvation. The load's start had raised that allowance to between 75 and 173 ms,
and the link's queue holds about 33. So the link seemed free for up to 1.5 s. 0.4.0 has the same allowance, and why it suffers less was not traced.

## Options

The scripts ran with 5 s of load, each on two cores. Cells are the late reads of each run, of about 600.

| Change | N209 | X29 |
|---|---|---|
| 0.4.0 | 0, 0, 0, 2 | 4, 10, 11, 17 |
| None | 33, 36, 55, 63 | 61, 89, 94, 106 |
| No reservation | 38, 56 | 75, 134 |
| The reservation lapses while the link is full | 1, 19 | 82, 91 |
| It lapses while relayed pieces are late | 6, 16 | 65, 76 |
| Relayed pieces count against it | 6, 24, 28, 37 | 34, 47, 58, 65 |
| BBR in place of CUBIC | 26, 27 | 98, 105 |
| No speculative prefetch | 15, 25 | 63, 83 |
| No trials of the link's speed | 3, 4, 6, 7 | 39, 47, 56, 77 |
| A host that declines relaying also drops what it has begun | 5, 9, 15, 16 | 51, 56, 62, 79 |
| **An eighth of the allowance** | 0, 1 | 6, 7 |
| The last two together | 0, 2 | 0, 0 |

**The wrong guess was the reservation,** which had 3 MB in flight in those traces. Without it the reads were as late.
Trials are a second cause, since these hosts have only just joined. They stay, because a slow host that joins in a storm would otherwise keep a full share throughout it.
Dropping relays that have begun would be a new rule, and was not tried on other farms.

An eighth at all times made the simulator's starved farm take 1.11 times a sound farm's bytes from the origins, over its limit of 1.1.
So c918836b uses the eighth only while reads wait to leave the host, which leaves that farm at 1.09.

## The result

The whole scripts, in turn, each on two cores. Cells are the worst read in seconds, and then the late reads of 1,600 to 1,900.

| | 0.4.0, six runs | Before, four runs | Now |
|---|---|---|---|
| N209 | 1.81 to 2.09; 0 to 5 | 2.32 to 2.53; 15 to 53 | 1.86, 1.90, 1.90, 2.04; 0 to 1 |
| X29 | 2.24 to 3.10; 8 to 26 | 3.00 to 4.62; 81 to 158 | 2.11, 2.37, 2.65, 2.67; 6 to 23 |

Both are level with 0.4.0 again, and both stay open.

## The cost

A starved host can now take its link to be full when it is not, and send askers on to the origins.
With 30 nodes on two crowded cores and 16 reads in flight for each guest, the origins still sent each piece once.
N213's script gave 1.06 to 1.24 copies in seven runs, against 1.02 to 1.20 in three before.

**N863 is probably worse, and N1104 may be.** N863 has 96 nodes, and origins far slower than the sizing rule asks.

| | Now | Before |
|---|---|---|
| N863's copies, in turn on two crowded cores | 1.64, 1.42 | 1.33, 1.40 |
| Side by side, at a load average near 380 | 2.79 | 1.89 |
| On two quiet cores | 1.72 | 1.43, in earlier work |
| N1104's worst read, in turn on two crowded cores | 2.19 s, and a run whose set-up failed | 1.98 and 1.90 s |
| On two quiet cores | 3.20 s | 1.91 to 2.43 s, in earlier work |

The change was kept, since N209 and X29 are farms that keep the sizing rule, and their gain was far larger than their spread.
