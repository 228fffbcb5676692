# X29: six late reads in two harsh runs of the history check (not confirmed as fixed)

## Who found it

The history check, with `-harsh -seed 31`, in earlier testing.

## How it showed

Six reads took 2.05 to 2.39 s, each with one origin down, old or recovering, and one host cut or crawling ([third-check.md](../third-check.md)).

## Cause

The harsh run was not repeated. `test/known/x29-*.sh` has its two faults on real processes, and traces of its late reads showed this:

- Any late read cut a suspect's probation to 100 ms. So the crawling machines were trusted again every second or two, and each time took pieces.
- Those pieces held the guest's room, as in [N210](N210-one-slower-link-delays-its-rack.md).
- The queue on the host's own full link counted as the sound origin's, and put off the second request by eight times as much.

## Fix

A probation is cut short only if the origins cannot serve. Peers that lose races are suspect for longer, as in
[N405](N405-crawling-rack-and-origin.md), and an origin whose pieces have just been far slower than the other's is asked last. A host
whose link was just full goes by an origin's latest answer, less 100 ms. A refusal no longer starts a late read's 100 ms again.

## State

Narrowed, and open. With host links of 11 MB/s, two runs had no late read of 3,780. At the rule's own 5 MB/s, which the script has,
eleven runs beside other farms on the same cores had 0 to 32 late reads of about 1,880, with a median of 1 and a worst of 2.84 s.
Before, two runs had 27 and 29. A read there waits 1.15 s for the guest's other reads, so one stall of TCP, or a crawling peer in the
first second of [N209](N209-relaying-breaks-sizing-rule.md), makes it late.

Later traces, of six runs, put most late reads in the load's first two seconds. For 0.6 s the guest's room is held by pieces at the two
crawling machines, so the link is not full, and the host takes on 1.9 to 2.7 MB of relaying. That is half a second of its link, and the
guest's own 5 MB need another 1.1 s. The others were pieces asked of the crawling origin just after a pardon. The rules tried for
[N760](N760-paused-near-origin-hides-distance.md) made no measurable difference here: 1, 3 and 4 late reads, against 4, 3 and 3.
Refusing to relay before the link is seen full was not built, since hosts that wait for full origins look the same.

The harsh run is `go test ./test/history -v -timeout 30m -harsh -seed 31`.

## Tests

The scenarios `late-read-does-not-pardon`, `own-queue-is-no-excuse`, `own-queue-has-drained`, `origin-was-just-backed-up` and
`refusals-do-not-put-off-the-deadline`.

## Cost

A host that has relapsed often may be passed over for up to 10 s after it has recovered.

## What was tried

| Design | Late reads at 5 MB/s |
|---|---|
| A relapsed origin's lag is the age of its oldest request | 42 and 9, against 14 and 32 |
| 200 ms are put down to the host's link | No gain that two runs could show, and a simulated read took 2.01 s with no fault |
| Rooms on a reserved link shrink at a queue of 60 ms | 4, 10 and 2, against 0, 0 and 3 |
| A lost race counts as a wait at that origin | 2, 3 and 1 |
| That, and TCP resends after 50 ms (`TCP_RTO_MIN_US`) | 2, 4 and 0 |

## Traced again

Still open. [Tracing the late reads](../late-reads.md) has the designs that were tried, and [a later entry](../busy-full-links.md) has more, and the latest runs.

[An account of the first two seconds](../first-two-seconds.md) has six more designs, of which none was kept.
