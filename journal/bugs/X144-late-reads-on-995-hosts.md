# X144: three late reads on 995 healthy hosts (not reproduced as a bug of its own)

## Who found it

It was already known, from [one run of two](../whole-wait.md) with late reads of up to 2.08 s.

## State

That farm needs 200 machines, so a smaller one ran on three cores, in racks of 20, with empty caches and one light guest on each host. As in the late
run, a second storm followed in which most hosts had a new identity at an old address.

| Hosts | Late reads, first and second storm | Worst read, s |
|---|---|---|
| 120 | 0 of 1,920, and 0 of 1,824 | 1.96, 1.63 |
| 160 | 70 of 2,560, and 27 of 2,432 | 3.92, 3.82 |

New identities made nothing worse. For all 97 late reads, the time for which the node's threads waited for a processor covers the excess, as it does in
[X27](../../docs/known-issues.md#reads-that-take-over-2-s). The large farm had five nodes on each machine, some machines were three to five times slower than the
rest, and only one was watched. So X27 is the likely cause. This does not rule out one that needs 1,000 hosts, and nothing was changed.

## Test

None of its own. `test/known/x27-*.sh` shows the late reads of starved hosts.
