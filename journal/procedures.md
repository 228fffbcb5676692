# Every procedure runs as a test

Steps that nobody had followed were wrong: the runbook's Replace never stopped the old machine ([N1544](bugs/N1544-two-processes-in-one-seat.md)).
So each procedure of the runbook and of `docs/origins.md` has a test on real processes. `TestTheRunbookRunsAsWritten` reads its commands from the page.
The others copy steps that are in prose, so a change to those needs a change to the test. Tests are in `test/e2e`, and scripts in `test/known/fixed`.

| Procedure | Test |
|---|---|
| From a build to 800 jobs; find, roll back, drain and finish | `TestTheRunbookRunsAsWritten`, `TestTheRunbookRollsBackWithAnOriginDown` |
| An origin's disk is full | `TestFullOriginsStillBootAndCollect` |
| Members are down | `TestWhatWorksWhileMembersAreAway` |
| Upgrade | `TestAnUpgradeUnderGuests`, `packaging/check-upgrade` |
| Run autoscaled hosts | `TestDepartedHostsHoldNothingBackUnlessTheirDisksMayExist` |
| Retire a host | `TestAHostLeavesWithItsOwnKeyButNeverWithADisk`, `TestALeaveByHostNameCanBeRepeated`, `TestForgettingAHostWithVMsNeedsForce` |
| Add or retire a member | `TestAnOriginIsAddedAndAnotherRetired`, `TestAWitnessIsAddedToAPairAndRetired` |
| Replace a member | `TestEveryMemberIsReplacedInTurn` |
| Uninstall | `packaging/check-purge` has dpkg install and purge the package in a root of its own, with stand-ins for systemd |
| Rebuild a farm | `TestARebuiltFarmFreesItsNamesAndKeepsItsRevocations` |
| Repeat a change that failed | `TestAnUnknownOutcomeIsSaidAndARepeatSettlesIt` |
| Publish straight into a store | `TestPublishingIntoAStoreCannotTakeATagsWord`, `x9-*.sh`, `n1747-*.sh` |
| Check and repair a store | `TestVerifyRepairsAnImageThatIsSparedForAHostThatIsDown`, `n447-*.sh`, `x112-*.sh`, `TestALoneOriginThatLosesBothCopiesOfItsLogKeepsItsImages` |
| Take a backup, and restore every member | `TestBackupsTakenUnderLoadRestoreTheFarm`, `TestAFarmIsRestoredWithoutAMemberThatWillNotReturn` |
| Bring back a disk from before a restore | `x109-*.sh`, `n1540-*.sh`, and `n1821-*.sh` for two copies of a lone store |
