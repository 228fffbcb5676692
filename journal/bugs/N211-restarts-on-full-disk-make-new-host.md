# N211: restarts on a full disk made a new host

## Who found it

A model tester, working on the core part.

## How it showed

A node that restarted while its disk was full was taken for a copy, and `gc` waited for its old ID.

## Cause

It told the origins a step of its trail that it had failed to save, so the next run did not continue it.

## Fix

A ledger states only the trail that is on disk, with versions below the next run's. It does not check in under an ID that is unsaved,
and attaches nothing until the run is saved.

## Test

`TestRunsThatCannotSaveTheLedgerAreNotTakenForCopies` and `TestAHostSpeaksOnlyUnderAnIDThatItWillKeep`.

## Cost

A node that starts on a disk that takes no write attaches nothing until it does, even if `vms/` is elsewhere.
