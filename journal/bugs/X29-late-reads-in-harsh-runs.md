# X29: six late reads in two harsh runs of the history check (not confirmed as fixed)

## Who found it

The history check, with `-harsh -seed 31`, before this round.

## How it showed

Six reads took 2.05 to 2.39 s, each with one origin down, old or recovering, and one host cut or crawling ([third-check.md](../third-check.md)).

## Cause

Not proved. [N71](N71-slow-host-delays-others.md) has the same shape, and is fixed. Its case gives no late read of 1,024, and a worst of 0.67 s.

## What was measured

The harsh run was not repeated. Seed 31 without `-harsh` passes on five cores both before and after, with a slowest read of 652 ms on
352526e and 629 ms since, so it does not tell them apart.

In the simulator, ten hosts each had a guest with 16 reads in flight, while one host and one origin crawled. The worst read took 1.2 to
1.8 s with host links of 18 or 25 MB/s, and 2.0 to 2.1 s with 11 MB/s. That was before the fix of N209, whose trial builds gave up to 2.2 s
at 11 MB/s with the thresholds nearest to those kept. So these two faults together can still make a read late on a nearly full link.

## State

Open. `test/known/x29-*.sh` has those two faults on real processes, and links of 11 MB/s. On a busy machine, one run had 2 late reads
of 2,566 (2.31 s) and another none. But a run without the faults had 18 of 3,421 (2.80 s), so this may be no more than
[N209](N209-relaying-breaks-sizing-rule.md). With 20 MB/s and both faults, two runs had none, and a worst of 1.42 s.

The next step is `go test ./test/history -v -timeout 30m -harsh -seed 31`.
