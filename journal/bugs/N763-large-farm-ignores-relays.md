# N763: in a large farm, full origins sent each piece several times

## Who found it

A model that was given the fixes of the read path to break. It came from N405's fix, and was never released.

## How it showed

Nothing failed. 100 guests on 100 hosts missed the same 16 MiB behind origins of 8 Mb/s. The origins sent it 2.07, 2.71 and 4.81 times,
and the worst read took 23 s. At 9d9d585 they sent it 1.11 times.

## Cause

N405's fix believed relays' word of an origin's queue only from more of them than a tenth of the farm. A host hears only from its own
relays, so in a large farm it never did. It asked for second copies, and then suspected the relays that those outran. The simulator's
400 hosts showed none of this, and the script in CI has 24.

## Fix

That part of N405's fix is undone, and the bar is a tenth of the row again. The origins then sent 1.06 and 1.14 copies. N405's script
stayed on time in three runs, with worst reads of 1.91, 1.44 and 1.38 s, so its other parts are enough.
Slower origins still do it, and now and then these: [N863](N863-slower-origins-send-pieces-again.md).

## Test

The scenario `relays-tell-of-queues-in-a-large-farm`. It is `failed-relays-tell-nothing-of-queues` with the opposite result, which the
tester asked to have dropped.

## Cost

N405's case has less to spare: 1.84 s in the simulator.

## Tried or weighed, and dropped

Switching off the suspicion of outrun relays instead gave 1.25 copies, and would bring N405 back.
