# A card that drops packets drew the origin's queue into its sockets

## The problem

N213's script failed once in CI, after 22 s where 15 are usual. Twenty-four hosts miss the same 16 MiB, each origin has 8 Mb/s, and the origins may send 1.5 copies.
Its message was not kept, but 7 s more is what 1.8 copies take. On four cores 2bf03903 sent 1.02 to 1.28 copies in 14 runs and 1.00 to 1.28 in 24 on a quiet machine, and 0.6.0 sent 1.03 to 1.11 in eight.
So the failure did not come again at that rate. At half the rate, and with TCP's usual 200 ms before a resend, it did at once: 1.88 copies.

## The cause

A throwaway build logged each request, each suspicion and each piece that the origin's pacer let through. In a bad run the pacer let 2 MB through in 80 ms, on a card that sends that in 2 s:

1. The pacer goes by the bytes that wait at the card, and stops counting a link's bytes after 100 ms, in case they are in some other queue. At 8 Mb/s a large piece needs longer than that.
   Nor did it count the part of a piece that TCP had yet to give the card.
2. So it let another piece through while the card was still full, and the card dropped that one.
3. A dropped piece stays in its socket and is not at the card, so it seemed to have left at once. The card seemed idle, the limit doubled, and every further piece raised the estimate of the rate.

Within 100 ms the whole queue was in the sockets. There it could not be cancelled, the origin said that it had no queue, and its pongs stood still behind the pieces.
Roots suspected the origin and asked the other, and guests hedged. Each of those requests was a second copy. The scheduler had acted rightly on a false word.
[origins-word](origins-word.md) had seen this state, and had looked for a way to report it. It is simpler not to get into it.

## The design

- **What TCP has yet to send counts as queued while the card is busy.** An idle card still holds nothing back, so a paused or distant caller costs the others nothing.
- **The 100 ms stretch to at most 400 on a card whose pieces all take long.** The pacer times pieces that nothing has overtaken, so a hidden slow queue for some callers (N1100) does not count.
  It goes by when a piece was last *seen*, since a late poll would otherwise make a fast card seem slow.
- **Such a card's limit does not double** when it runs dry.

The queue then stays in the origin. Its word is true, and when a host does turn to the other origin, the first request is cancelled before it is sent.

## Each change by itself

N213's script at 4 Mb/s, with 200 ms before a resend, and four to six farms at once on four cores.

| The pacer | Copies | Packets dropped, by each origin |
|---|---|---|
| As before | 1.88 | 994, 1,266 |
| Bytes count afresh when a stalled socket starts again | 1.87 | 911, 1,148 |
| That; a socket with nothing in flight counts; no doubling while bytes are stuck | 1.40 | 570, 806 |
| The longer time alone | 1.21 | 518, 745 |
| Unsent bytes alone | 1.27 to 1.45 | 438 to 831 |
| Both | 1.04 to 1.09 | 26 to 107 |
| **Both, and no doubling (chosen)** | 1.03 to 1.05 | 6 to 84 |
| That, with bytes that count afresh | 1.02 to 1.05 | 32 to 131 |
| That, with a least queue of 8 KiB in place of 32 | 1.02 to 1.06 | 6 to 28 |

The last two gained nothing in copies, and were left out. The card's own count of bytes was weighed as a sign of progress, but it moves by 64 KiB at a time, which is 130 ms at this rate.

## Results

The script as it stands, three farms at once on four cores: 24 runs of 24 passed, with **1.00 to 1.05 copies**. The worst read took 2.7 to 3.9 s, where it had taken 3.3 to 7.6.
On a quiet machine eight runs gave 1.00 to 1.04. N863's script gave 1.03 to 1.07 in three runs. Earlier forms of the fix gave it up to 1.47 with four such farms on four cores, so it stays open.

## The relays' reports still cannot go

With a true word from the origin, the hosts' own guess seemed needless. It is not.

| N213's load, in copies | With the reports | Without |
|---|---|---|
| The limit is at the card | 1.00 to 1.05 | 1.05 to 1.08 |
| The limit is beyond the card | 1.18, 1.43 | 2.33, 2.52 |

An origin cannot see a full switch, and no script holds that case to a limit.

## How near the other scripts come to their limits

Cells are each run's worst read in seconds, against a limit of 2. Each farm had four cores.

| Script | A busy machine | A quiet one | What the worst read waits for |
|---|---|---|---|
| X28 | 1.69 | 1.58, 1.71 | Its turn on the host. Sixteen reads need 5.1 MB of whole pieces, which is 1.28 s, and a host's share of the link wanders by a fifth |
| N1105 | 1.58 | 1.62, 1.64 | The same |
| N760 | 1.46 to 1.68 | 1.42 to 1.57 | Its reservation for up to 1.2 s, and then TCP, which takes 0.8 s to fill a path of 120 ms |
| N862, N861 | 1.54, 1.53 | | Not traced |
| N402, N3080, N1100, N1106 | 1.10, 1.05, 0.75, 0.32 | | |
| N1704, N1701, N850, N1610 | 0.77, 0.63, 0.25, 0.07 | | |
| N601, which needs 500 reads | 692 reads | | |
| N209, open | 1.61 to 2.29 in seven | | |
| X29, open | 2.11 to 2.56 in three | 1.65 to 2.15 in six | Hosts are slow to leave the crawling origin, since their own full links make the other one seem busy |
| X187, open, crawling | 1.86 to 1.97 in three | 1.67, 1.70 | A hedge round the crawling relays, which starvation puts off |
| X187, open, pauses | 1.49 | | |
| N1104, open | 1.11 to 1.48 in twelve, and once 2.00 | | Not traced |
| X27, open | 0.78 to 1.04 in three | | |
| `test/faults` | 1.31 in the test of probation, and at most 0.84 in the others that hold reads to 2 s | | |

## Three uses of the origin's word that lost

Commit ddddb84e has them. In traces of X29, hosts went on asking an origin that had said its queue was 4 s.

| Design | X29 on quiet cores | N760 | N213, in copies |
|---|---|---|---|
| None | 1.65 to 2.15 | 1.42 to 1.57 | 1.00 to 1.04 |
| Of two origins that are both backed up, a host takes the one with the far shorter queue | 1.65 to 1.93 | | |
| That, and an origin is suspect as soon as its word foretells a timeout | 1.66 to 2.31 | 1.38 to 1.60 | 1.01 to 1.05 |

The second did what it was meant to: N760's hosts left the crawling origin after 0.2 s in place of 0.9. But the reads then waited for TCP on the long path instead.
Six runs of each show no gain that would pay for another rule. The third design let the wait on the way from an origin fade as it aged. X187's crawling rack took 1.95 and 2.02 s
with all three, and 1.95 and 1.97 with none, and reservations no longer let a queue drain.
