# X158: three tests failed on overloaded cores

**Two causes are fixed, and a third is open.** A model found the failures in [a soak](../unsteady-tests.md). They came back with eight copies of the tests, under the race detector, on one core.

| Test | Cause | Change |
|---|---|---|
| `TestAPulledPieceIsNotSentAgain` | It holds the disks, and with them the probe. After 10 s an origin resets the requests of any upload with `--min-origins`, even one that needs every origin. | That was the product's fault. Such an upload now waits, as one without the flag does. `TestAnUploadThatCanSpareNoOriginWaitsForASlowDisk` failed before. |
| `TestOriginsPullEveryPieceFromAnEarlyPublisher` | It asked for one origin, only to turn the relay off, and then wanted both. A slow one was rightly dropped. | It asks for two. |
| `TestTheCheckFailsWhileAHostLacksAnOrigin` | One listing in its polling outlasted the 10 s of a call, and it panicked. | It judges only listings that both origins have answered, and keeps one client. |

Under that load the first still failed 5 of 8 runs, as it had 5 of 7 before. The second passed none, and the third 7 of 8, with the last cut off by another's panic. The errors were now pings, handshakes and
majorities that missed their limits of a few seconds. A process with an eighth of a core, under the race detector, looks dead to its peers. Those limits are the product's, so they stay.
No script shows this, since it takes such a load.

On five cores that two runs of the history check were also using, each of the three passed 3 of 3 times under the race detector, in up to 60 s. That batch's limit of 150 s cut a fourth round off.
