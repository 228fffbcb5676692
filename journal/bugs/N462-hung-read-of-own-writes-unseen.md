# N462: a hung read of a guest's own writes was no trouble

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

It waited 20 s for the host's disk. The VM was not `stuck`, and the job ended with `"trouble": []`.

## Cause

Only reads of the image were watched while they waited.

## Fix

Every read that cannot be served at once is watched, above the overlay.

## Test

`TestAReadOfAGuestsOwnWritesIsWatchedWhileItHangs`.

## Cost

Two more uses of a lock for each read that waits.
