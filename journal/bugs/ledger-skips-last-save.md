# A host that stopped could skip the last save of its ledger

A model that was fixing other bugs found it, when `TestAForgottenHostThatReturnsLosesWhatWasFreed` failed in 2 runs of 15. The loop
that saves the ledger looked for the end of the run after each save, so a change made during that save was not written. The host then
forgot an image that it could have attached from memory. The loop now looks before it saves, and that test passed 40 runs of 40.
It costs nothing.
