# X32: a very large cold farm has late reads (open)

## Who found it

It was already known.

## How it shows

The simulator gave a worst read of 2.17 s for 10,000 cold hosts ([simulator.md](../simulator.md)). `test/known/x32-*.sh` gives 400 hosts
the same 62 kB/s a guest of the origins' links. The worst read takes 2.62 s, against 0.11 s with 10 Gb/s.

## Cause

What one guest alone reads must leave an origin. Each piece left them 1.00 times in that run, so there is no waste to remove.

## State

Open, with no change to the code. Placing the release before the storm takes those reads off the origins.

The 145 guests that did not finish when a storm began while nodes started ([starvation.md](../starvation.md)) were not reproduced.
With `lab storm --image gen:1GiB --scale 0.02 --hosts 60 --cold-join` on five cores, all 120 guests finished in 7.2 s, and the worst
read took 1.33 s. With 100 hosts on four cores, which is more crowded than the first farm, all 200 finished in 26 s, and 38 reads were late,
up to 4.7 s. Those farms are a tenth of the size or less, so this does not show that the fault has gone. The runs that each took longer
than the last are still unexplained.

## Traced again

Still open. [Tracing the late reads](../late-reads.md) has the latest runs and the designs that were tried.
