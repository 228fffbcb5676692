# X149: warming a large farm took twice as long as in 0.4.0

## Who found it

Known before this round, from [farms of 200 and 400 hosts](../slow-filling.md).

## State

It does not show on one machine. Sixteen new hosts in two racks warmed 100 MB over loopback, on three shared cores:

| Build | Seconds |
|---|---|
| bd3661c | 1.23, 0.96, 1.01 |
| 0.6.0 | 1.05, 1.12, 1.11 |

That farm is small and has no delay, so this does not show that the slowness is gone. The cause is still not known, and nothing was changed.

## Test

None.
