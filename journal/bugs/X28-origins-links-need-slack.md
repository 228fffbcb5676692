# X28: a guest needed 8 MB/s of the origins' links

## Who found it

It was already known.

## How it showed

Five hosts have a guest each, with 16 reads of 256 KiB in flight, and 4.2 MB/s each of the origins' links. Of about 1,060 reads,
6 to 32 were late, up to 2.39 s.

## Cause

The origin's link dropped packets, and one connection stood still for up to 0.75 s while the others went on.

## Fix

`link/uplink.go`. The origin asks the kernel how much waits for its network card, keeps that to 8 ms, and gives turns to the most
urgent and oldest request. It needs no receipts, and no change on the wire.

| Farm, at 4.2 MB/s a guest | Runs | Late | Worst, s |
|---|---|---|---|
| Five hosts | 3 | 0 | 1.62 to 1.70 |
| Ten hosts | 2 | 0 | 1.67, 1.83 |
| Five hosts, of which two run 352526e | 1 | 0 | 1.78 |
| Five hosts, with the narrow link beyond the origin's card | 1 | 1 | 2.05 |

## State before reservations

Fixed for an origin's own link. Open for a narrower link beyond it, which the origin cannot see, so the rule there is still 8 MB/s.
`test/known/timed/x28-*.sh` shows that, with 1 to 9 late reads at 4.2 MB/s. At 8 MB/s, which 352526e asked for, it had none of 2,048, and a worst of 1.33 s.

## Tests

`link/uplink_test.go`, and `test/known/fixed/n213-*.sh` on real sockets.

## Cost

While its card is full, an origin wakes every millisecond and makes a system call for each busy link. A burst from an idle origin may
wait a few milliseconds while the limit doubles. Storms of 12 hosts with origins of 300 Mb/s took 3.7 and 4.0 s, against 3.5 and 3.9.
Hundreds of hosts on real cards were not measured.

## What was tried or weighed

| Design | Result |
|---|---|
| A host whose reads have waited 1.2 s does not shrink its room | 12 late, 2.34 s |
| Rooms shrink at a queue of 25 ms and not 100 | 4 late, 2.07 s |
| The limit follows what left the card between polls | 5 to 20 late: bytes that TCP still held counted as gone, and the limit grew |
| TCP resends after 50 ms (`TCP_RTO_MIN_US`), with the narrow link beyond the card | 9 to 17 late |
| A window on receipts | Not built. A receipt is also late when its host is starved, distant or cut off, which would hold everybody back |

## State before it was traced

While guests are behind, a host's window now aims at a queue of 40 ms, and each guest has a [reservation](../reservation.md). With the narrow link beyond the card, the worst read of the
script took 1.54 to 1.80 s in six runs. The promise still asks for 8 MB/s there, since hundreds of hosts [share such a link less evenly](../origin-pacing.md).

The bug was closed on those runs, and is open again. On cores that other farms shared, [3 runs of 12](../testing/uneven-farms.md) had late reads, of up to 2.22 s, and two more came within 30 ms.

## How it was closed

Reservations took all of the link, so its queue never drained. They now shrink or lapse while it lasts. The scenarios `reservation-lets-a-queue-drain` and `reservation-lapses-at-full-origins` cover it.
[Tracing the late reads](../late-reads.md) has the runs. The script is in `test/known/timed`.
