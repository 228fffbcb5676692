# X169: scripts were deleted, and an open bug's script could be skipped

## Who found it

Known from the git history. A model that made none of the changes judged them.

## Verdict

| What went | Verdict | What holds the promise |
|---|---|---|
| The scripts of N372, N443, N628 and N1481 | Right. Each needed a release from before the log to take part in a change | `TestAnUpgradeUnderGuests` wants changes refused beside 0.4.0. A farm can now mix 0.5.0 and 0.6.0, but both have the log |
| Those of N841 and N1129 | Right. A node no longer guesses about guests that it cannot see | `TestAWriterOfAnotherNamespaceIsInDoubtAndKeepsNobodyOut`, `TestOnlyEvidenceSparesARestartDoubt`, and the scripts of N1130 and N1183 |
| The old catalogue's simulation | Right. Its code is gone, and so are [its excuses](X38-excuses-added-after-failures.md) | `TestTheCatalogueKeepsItsPromisesInStorms`, whose twin wants each rule to be needed |
| The failure of an open bug's script that cannot be set up | **Wrong.** Such a script watched nothing | It now fails in CI after three tries. So do those of bugs that show only sometimes, which have [a lane](../ci-lanes.md#lanes-for-the-scripts-that-measure-time) |
