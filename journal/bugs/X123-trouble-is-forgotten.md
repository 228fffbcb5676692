# X123: a restart, a keep or a resume clears a disk's trouble

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

The kept disk of a job whose writes had failed showed no trouble.

## Cause

Trouble came from counters in memory, which began anew whenever the disk was opened.

## Fix

It is in [the ledger](../disk-ledger.md), which lasts as long as the disk. A resume marks it as `earlier`, so that the next job is
[not blamed](N122-resumed-job-inherits-trouble.md). `--commit` still refuses the disk, and a plain `commit` warns.

## Test

`TestTroubleLastsAsLongAsItsDisk` and both `test/known/fixed/x123-*.sh`.

## Cost

A new file for a disk in trouble. After a power loss, or a kill in a container with its own `/dev/shm`, each disk that was not kept
has the trouble `unknown`.
