# N760: reads are late while the nearer origin is paused (narrowed, open)

## Who found it

A model that was given the fixes of the read path to break. 352526e has it too.

## How it showed

One origin was in the hosts' site and the other 120 ms away. With the near one paused, a third to half of the reads of eleven guests on
a host took 2 to 4 s, in 3 runs of 3. With it killed, none did.

## Cause

The room for a distant route, from N542's fix, went by the nearest origin even while that one was suspect.

## Fix

It goes by the nearest origin that is trusted, or by the nearest of all if none is. The tester's script then had no late read in one
run, and the worst took 1.85 s.

That only narrows it. The tester ran its script four more times, and two had late reads: 179 of 1,001, of up to 3.14 s, and 2 of 1,024.
That rest was not traced. Also open: a near origin that crawls at 2 Mb/s answers its pings and stays trusted. Then 2 of 1,024 reads were late, at 2.17 s.
`test/known/n760-*.sh` shows it. Going by the farthest origin would cover that, but would also give every host of such a farm four times
the room on its own link. It was weighed and not built.

## Test

The scenario `room-follows-the-origin-that-answers`.

## Cost

While the near origin is suspect, each guest may have up to 8 MiB in flight, as on any distant host.
