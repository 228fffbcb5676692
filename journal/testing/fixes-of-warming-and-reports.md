# The fixes of warming and reports

A model tester had a quarter of an hour for the fixes of N1660 to N1666, N1703, N1704, N1706, N1707, N1760, N1761, X146 and X189.

## Find

[N1860](../bugs/N1860-slow-standalone-reader-asks-every-origin.md), now fixed: the fix of X146 made standalone reads over a slow link
two to three times slower. 0.5.0 does not have it.

## Compared with 0.5.0

Each case ran once with each program. The first four had one origin, two hosts, and an early upload of 32 MiB over 20 Mb/s.

| Case | Result |
|---|---|
| `publish --early`, with and without `--warm --tag` | In both, the publish, a guest's reads and `warm --farm --wait` succeeded, and the disk was right. |
| The publisher is killed, and repeated 14 s later | In both, the read and the warming waited and succeeded, and the tag moved. |
| The publisher is paused for 14 s, or the origin is restarted, or both | In both, the publish exited 75. It was not repeated, and the read still waited 85 s later. |
| A commit on the unfinished image | In both, it exited 75, or waited while the publisher was gone. The disk was kept. |
| A publish and a commit to a full origin, alone or one of two | Both exit 75 within 10 s. In 0.5.0 they exited 1. |

The scripts of N1664, N1703, N1707, N1760, N1761 and X146 passed once each. In the code, a guest is a reader of its own in the scheduler,
also for index pages, so it does not inherit another reader's limit of 5 s.

## Replaced tests

These verdicts come from reading the changes.

- `maxSlow` in `vhostuser/rings_test.go` is sound. The old value was the bound that caused N1706, and the test still wants the exact count.
  The behaviour has a cost: cached reads now wait behind 256 waiting requests, where it took 1,024.
- `relays-tell-of-queues` is as strict. Only its `off:` line changed, and it switches off the same term.
- `TestAWitnessIsReadyOnlyWithAMajority` is stricter. The old text would now match a healthy witness too.

No fix that was read is faked, and none weakens a promise. N1703 and X189 make two commands fail sooner or more often, and the changelog has both.

## Not tried

N1660 to N1663 in a browser, N1665, N1704, N1706, mixed releases, and an early upload whose parent has a hot set.

## Leads

- A placement that failed waits up to 30 s, so `warm --wait` may end late after an early upload. It ended 10 s after it, and 9 s in 0.5.0.
- With one origin and 1 Mb/s, standalone reads took 0.8 to 1.0 s, and 0.7 s in 0.5.0. The cause was not sought.
