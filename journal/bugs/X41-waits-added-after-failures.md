# X41: tests gained waits after failures

## Who found it

Known from [unsteady-tests.md](../unsteady-tests.md). A model that added none of the waits judged them.

## Verdict

| Test | It waits until | What was wrong |
|---|---|---|
| `TestOperatorsDay`, `TestACopyOfAWholeDiskDoesNotSpeakForTheOriginal` (ce6c65c) | The origins have heard of a host's start or stop | The test. `forget` refuses meanwhile, which is the safe answer |
| `TestAReleaseGoesOutWithAnOriginDown` (bd237c1) | A returned origin no longer refuses tags | The test. Holding every image is not having caught up, and an origin must not answer before it has |
| The runbook's test (7fc0861) | A job is reported | The test. Hosts report once a second |
| `TestBothOriginsAreGone` | The roster is saved | The system, which put off every save for 2 s. That is fixed as [X23](X23-killed-host-forgets-peers.md), with a test of its own. The wait stays, since the write is still in the background |

Each waits for an event, not for a time, and no assertion was weakened.

## A second judgement

Another model, which made none of these changes, judged them again for 0.6.0. The verdicts stand. Each wait is for a state that the manual makes a condition,
and fails the test if that never comes.
