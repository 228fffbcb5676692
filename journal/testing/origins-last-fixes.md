# Testing the last fixes of restores, forget and early publishing

The tester was a model that had not written these fixes: N1788, N2200, N2480, N2485, N2530 and the rest of X113. It ran the real programs on one machine.

## Finds

| ID | What | State |
|---|---|---|
| [N2570](../bugs/N2570-lone-snapshot-restored-with-peers.md) | `gc` frees an absent host's image after a lone origin's snapshot is restored with peers | Fixed |
| [N2571](../bugs/N2571-force-trusts-an-emptied-member.md) | `forget --force` beside an emptied member lets a tag go back unannounced | Fixed |

No other tester has tried these two fixes.

## What held

- A pair that was restored from snapshots by 0.5.0, and started on this release, kept an absent host's image.
- A forced survivor got its missed rollback back from one returning origin, with the witness gone for good. `images --check` then passed.
- `--early` worked with one origin on 0.5.0: over rot on both origins, and with `--min-origins 1` while one was paused or dead. Each export matched.
- The scripts of N1788, N2200, N2480, N2485 and N2530 each passed 10 times of 10, six at once on two cores. The last three fixes were otherwise only read.

## The changed tests

| Test | Verdict |
|---|---|
| `TestFaultsBetweenBootableAndSafe` | It kept every check, but no scene had this release's publisher meet rot, not even as the repeat. The repeat now is that publisher, and a new scene kills it after it has replaced the rot. |
| `TestRotOnEveryOriginKeepsAnImageFromBeingSafe` | As strict. A new test beside it has this release's publisher. |
| `TestAnOriginsRestartKeepsAnImageForTheGrace` | Stricter. It still sees the later image freed once the grace ends. |
| The two tests of the last of three members | As strict. |
| The two halves of `TestAChangeThatOnlyForgottenMembersHad` | As strict for the states that can still be reached. |

## Leads

- A forgotten member that returns on 0.5.0 does not bring its change back. If the survivor's log is of this release, it waits to be upgraded, and then does.
  Otherwise it takes the survivor's log over its own. The farm still refuses tags, and the runbook now says to upgrade it first.
- A majority can confirm a log whose history counts as lost, and the tombstones of N2530 are then deleted. A removed name may boot as unconfirmed until the member that knows better returns. This was not run.
