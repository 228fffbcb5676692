# X27: hosts that are short of processors have late reads (open)

## Who found it

It was already known.

## How it shows

With no fault, 467 to 1,281 reads were late with 1,003 nodes on 56 cores ([starvation.md](../starvation.md)).
In `test/known/x27-*.sh`, four hosts and an origin share one core with 200 busy loops. There 193 of 202 reads took over 2 s, and the
worst 10 s. Without the loops none of 1,024 did, and the worst took 0.18 s.

## Cause

For each late read the script takes the kernel's count of the time that the node's threads waited for a processor meanwhile. That
covered the excess over 2 s for all 193. The count is summed over threads, so it is an upper bound on what the wait cost the read.

## State

With 110 hosts on four cores and a tenth of them paused, 16 of 2,053 reads were late, up to 2.59 s, and the count covered all 16. But the
scheduler adds 48 times a host's usual wait for a processor to each deadline, so beside a fault the wait costs more than its own length
([N402](N402-origins-hung-disk-makes-reads-late.md)).

Open, with no change to the code: the measurements left no late read unexplained to fix. It was not repeated on a farm of the first size.

It also fails [one fault test on two cores](../testing/tests-that-fail-by-chance.md#on-two-cores), where two shorter waits were tried.

## Since the reservation

`TestOneOrigin/falls_silent` passed 20 times of 20 on two cores, with a worst read of 1.34 s. All hosts now find a silent origin at the same time, and sooner.
