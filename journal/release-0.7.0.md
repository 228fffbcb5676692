# What the changes of 0.7.0 cost a storm

Each new rule has its own entry, with its cost by itself. None is meant to touch a storm, but three could: every attach of a name is now confirmed, the origin is split into parts, and
connections and some locks go through seams for the virtual clock. So the storms were timed once all of those had landed.

40 hosts booted 80 guests on a quiet machine of 32 cores (AMD EPYC), under an outside referee that checks every byte. The builds took turns, after one untimed round each. Times are in seconds.

| | c15ff9b1 | 7247799c |
|---|---|---|
| `landing`: until guests attach | 3.72, 3.84, 3.92 | 3.81, 3.81, 3.73 |
| `landing`: the whole wait | 10.27, 10.06, 10.56 | 10.19, 10.07, 10.29 |
| `private`: the slowest boot | 11.56, 11.14, 11.75 | 11.48, 10.87, 11.78 |
| `private`: the daemons' CPU-s | 254, 240, 260 | 249, 231, 256 |

They are level, except that the daemons of `private` took 2 to 4% more processor time in each pair. That is less than the runs differ among themselves, and its cause was not looked for.
No byte was wrong, and no read took over 0.5 s.

These guests use `attach`, whose disks were always synced. A plain `run` now pays for its flushes, which these storms do not show.
