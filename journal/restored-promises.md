# Promises that the manual had dropped

A limit on the manual's length moved many guarantees into the code's comments in 0.5.0, where they promised a user nothing. A model that had no part in that
put them back. Restoring the old pages was weighed, but they were cut because newcomers could not act on them. So each promise returned as a sentence, beside the task that needs it.

A star marks a new test. Where a test holds the behaviour and only a constant holds its number, the row says so.

| Page | Promise | Test |
|---|---|---|
| tuning | One guest cannot fill its host | `TestOneGuestCannotFillItsHost`, `TestTheLargestWriterIsRefusedFirstAndTheReserveStays` |
| tuning | A trim succeeds on a full host | `TestAGuestCanTrimWhereNoFileCanBeMade` |
| tuning | Each disk's share of memory, and when memory goes back | `TestEachOfManyDisksHasItsWholeShareAndNoMore`, `TestManyIdleNodesLeaveHalfOfTheirMachineAndGiveWay`, `TestTheNodeMakesWayInACgroupThatItsVMsFill` |
| tuning | Probes and copies do not shape prefetch | `TestNoNumberOfProbesDisplacesABoot`, `TestACopyOfTheDiskLeavesNoProfile`, `TestACopyThatStallsHandsInNoProfile` |
| tuning | Late hosts get a warming order | `TestAnOrderReachesEachHostOnceUntilItExpires` |
| keys | A node key cannot release another host's image | `TestOnlyAHostsSecretSpeaksForIt` |
| keys | A daemon keeps its old key if the new one is bad | `TestRotationWithoutOutage`, `TestAnOriginShowsThatItCannotUseItsNewKey` |
| keys | A rotation cuts off old keys within 2 s | `TestARotationsLastStepCutsOffOldKeysWithinTwoSeconds`* |
| keys | Bounds on keyless connections | `TestStrangersGiveWay`, `TestUnfinishedHandshakesTakeLittleMemory`; the numbers are constants |
| promises | An origin's plans and live profiles are bounded | `TestKeptPlansAreBoundedInBytes`, `TestLiveProfilesAreBoundedAndAStormOutlastsSingleJobs` |
| architecture | A liar is shunned for a minute | The scheduler's scenarios in `choosing`, `TestLyingOriginIsShunned` |
| hosts | KILL follows TERM, and each signal arrives once | `TestWhatAJobLeavesIsAskedToEndAndThenKilled`, `TestEachSignalReachesTheCommandOnce`; the 5 s are a constant |
| hosts | `run` waits for the node, and commands give up on a silent one | `TestAJobThatFailsWhileItsNodeIsAwayHearsOfThat`, `TestAStoppedNodeIsGivenUpAndLeftNoCommand`; the 15 s are a constant |
| hosts | A left-over QEMU cannot reconnect | `TestARetriedJobMustChooseWhatBecomesOfAUsedDisk`, which wants a new socket |
| hosts | A deleted socket returns | `TestDeletedSocketsComeBackAndTheirClientsGoOn`, `TestADeletedControlSocketComesBack`; the second is a constant |
| hosts | A node starts with no origin | `TestBothOriginsAreGone` |
| runbook | `drain` works on a hung disk, and warns if no origin hears | `TestAHostWhoseDiskHangsCanBeDrained`, `TestTagsAndDrainSayThatAnOriginIsDownAndDoTheirWork`* |
| publishing | A piece crosses the publisher's link once | `TestThreeOriginsStoreOnceWhatThePublisherSendsOnce` |
| publishing | Redirects, resuming, `Retry-After` and secret queries | `TestADownloadSurvivesItsServer`, `TestRetryAfterIsObeyed`, `TestNoMessageHoldsALinksSecrets` |
| publishing | Registries need https | `TestOnlyARegistryOnLoopbackMayDoWithoutHTTPS`*, which tests the rule and makes no connection |
| publishing | QEMU cannot write during a publish | `TestQEMUCannotStartWritingDuringAPublish` |
| publishing | A commit that has had a tag is a release | `TestACommitThatHasHadATagCountsAsARelease`* |
| hypervisors | NBD's limits | `TestOnlyAHandshakeHasATimeLimit`*, `TestAReplyListsAtMost8192Extents`*, `TestOptionsLeaveTheHandshakeUsable`, `TestDeparturesAreQuietAndLeakNothing` |
| hypervisors | A lack of descriptors only delays | `TestRequestsWaitForDescriptors`, `TestAClientThatConnectsWaitsForDescriptors` |
| hypervisors | Four hypervisors, and a driver that cannot flush | `TestTooManyFrontEndsAreRefused`, `TestADriverThatCannotFlushGetsDurableWrites` |
| monitoring | The search | `TestTheSearchKeepsTheBestFit` |
| monitoring | How long missing hosts and past trouble show | `TestMissingHostsOutlastTheRoster`, `TestADrainedHostFinishesItsGuestsAndIsNotMissed`, `TestTroubleThatAnOriginHearsOfLateKeepsItsAge` |
| monitoring | The lull of 5 s | `TestWhenABootEnds` |
| monitoring | Full and hung disks | `TestADisksProblemsComeAndGo`; the thresholds, and the period of reports, are constants |

The 2 s stay under the README's limits, with their conditions. Promise 4 has them in full.

## Where the pages of 0.5.0 disagreed

| The disagreement | How it was settled |
|---|---|
| A read fails "only if" no origin is reachable, or also on damage | Promise 4 is about the image's data, and promise 5 about a guest's writes |
| 5 MB/s for each guest, or 11 | The promise stays at 5. N209 and X29 are open bugs |
| `gc` with the witness down | It works, as `TestWhatWorksWhileMembersAreAway` and the history check demand. The table was wrong |
| Exit 1 for a result that cannot be printed | A change that is made exits 75 (`TestAResultThatIsLostFailsItsCommand`) |
| Tags work with a member down, but `tags` exits 75 | Both are true. The table means booting by a tag, and `tags` prints its list before it exits 75 |
| A change needs a majority, or "one for a tag" | `--min-origins` counts copies, as its help now says. X91 is fixed |
| One writer, or two on a `--file` | One. The product was fixed |
| vhost-user-blk is faster than NBD | That was wrong. The page points to the figures |
| What a C compiler changes | The README says that it changes the compression too |
| `gc` works on a full disk, and a publish repairs | Both promises stay. X33, N50 and X35 are open bugs |
| The lesser known issues only cost time or a step | The step for N50 can be a new name. Its entry says so |
| Background fetching "only if" an image boots often | That is about a host's share. The tuning page has both kinds |
| The origins send a piece once | Once for each site. The stronger claim was wrong, since a site prefers its own origin |
| `--sha256`, or either checksum | Either. The help was corrected |
| Origins log each change, but not an origin key's | The promise stays. X131 is an open bug |
| 17 to 19 s left out the slowest machines | The README says so |
