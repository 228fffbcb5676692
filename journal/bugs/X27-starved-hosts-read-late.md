# X27: hosts that are short of processors have late reads (open)

## Who found it

Known before this round.

## How it shows

With no fault, 467 to 1,281 reads were late with 1,003 nodes on 56 cores ([starvation.md](../starvation.md)).
In `test/known/x27-*.sh`, four hosts and an origin share one core with 200 busy loops. There 193 of 202 reads took over 2 s, and the
worst 10 s. Without the loops none of 1,024 did, and the worst took 0.18 s.

## Cause

For each late read the script takes the kernel's count of the time that the node's threads waited for a processor meanwhile. That
covered the excess over 2 s for all 193. The count is summed over threads, so it is an upper bound on what the wait cost the read.

## State

Open, with no change to the code: the measurement left no late read unexplained to fix. It was not repeated on a farm of the first size.
