# Testing the fixes of N2570, N2571 and N2580, and the last changed tests

The tester was a model that had not written these changes. It ran the unchanged programs as separate processes, with no load, and each case below once.

## Finds

[N2590](../bugs/N2590-force-trusts-a-lone-snapshot.md) is a wrong answer that N2571's fix does not reach. It has since been fixed.

## What held

- The manual's procedures with `forget --force` work as written. They were tried for a dead host with a VM, one of a pair with and without a restart of the other,
  a lone origin's witness, two of three members, one of three after all had stopped, and a restore without one origin.
- N2570: an unknown host's disk also kept its image when the lone snapshot got only a witness, and when it was forced to go on alone.
- N2580: the node was killed between the new server's dial and its question. A guest on a sound disk kept its file and its write, whether or not
  the next run refused the disk. A guest whose folder had gone back got no old bytes after a single restart either.

## Changed tests

Reading showed no way for these to fail by chance. Those in `internal/origin` were also run once, and passed.

| Change | Verdict |
|---|---|
| N2571 | As strict, and four tests now also check the refusal. `TestAReturningMemberKeepsToTheNewEpochAndLosesNoImage` checks it before the other member returns, and no longer after |
| N2570 | It changed no test |
| X113 | Stricter. Both planted faults must still be caught, and the new scene excuses no late read. The repeat is no longer made by a publisher that asks as 0.5.0's does |
| N2503 | As strict. Only the set-up changed |
| N2506 | As strict. It only adds two waits for events |
| N2200 | `TestALogThatLosesIsSetAsideAndStopsTheFarmThroughRestarts` still checks that a returning member stops the farm and names the lost change, but after a restore and not after `--force` |

## Leads

- After `--force`, a returning member stopped the farm and named the change when the survivor had a lone log. That was seen on the real system, and no test was found for it.
- The `forget` case of `TestAHostThatOnlyALostOriginKnewKeepsItsImage` and N701's script get their grace from the survivor's restart, and now from the
  accepted loss too. So neither before nor after N2571 do they show that forgetting an origin gives it.
- The changelog's `forget --force` in the midst of an upgrade was not tried.
