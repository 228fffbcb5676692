# N2231: a paused node takes its cache's disk for hung, and refuses pieces that it has advertised

## Who found it

CI, on a machine that lost about 15% of its time to its hypervisor. `TestAPlacedImageOutlivesTheOrigins` failed there.

## How it showed

A host refused pieces that it had advertised, after one read of its cache was counted as slow. With the cache in memory, 8 of 40 pauses of half
a second counted a slow read.

## Cause

A read of the cache has 200 ms by the clock, and until an overdue read returns, every other one misses. The clock runs on while the node does not.

## Fix

The 200 ms are counted in eight ticks, and a pause of any length takes one.

## Test

`test/known/timed/n2231-*.sh`: 8 of 40 pauses before the fix, and 0 of 40 with it. Pausing the fault test's processes did not make that test fail in
three runs, so it is an inference that this was its cause. It may also be [X159](X159-unexplained-reads-in-the-history-check.md)'s refusal just before a kill.

## Cost

A ticker in place of a timer for each read of the cache, and up to seven more wake-ups for a slow one. A hypervisor that holds up only the reading
thread's processor for 200 ms still looks like a slow disk.

## Tried or weighed, and dropped

A longer timeout would make reads late behind a disk that really hangs.
