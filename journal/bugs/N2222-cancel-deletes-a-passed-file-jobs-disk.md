# N2222: a cancel deletes the disk of a job that has passed

## Who found it

The history check, in its new scene of `run --file --commit`. No release had the bug.

## How it showed

The job's command exited 0 while the node was down, and `run` then got TERM. It exited 143, and the disk was neither published nor kept.

## Cause

The fix of N2161 waits for the node before the file's server ends. It did so inside `process.Run`, where a signal still fails the job.

## Fix

The wait comes after the job's verdict. A cancel then stops only the commit, and the disk is kept, as it is with a socket.

## Test

`TestPromisesHoldForJobsThatCommit` failed without the fix, in both forms with files, after a kill and after a stop.

## Cost

None.
