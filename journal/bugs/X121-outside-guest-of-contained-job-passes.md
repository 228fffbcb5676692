# X121: a job in a container passes with its guest left running

## Who found it

A model that read the manual and earlier testers' reports for limits that break a promise.

## How it showed

A job with its own PID namespace had a daemon outside start its guest, and exited 0. `run` exited 0 and deleted the disk under the
guest.

## Cause

`run` cannot see such a process, so it counted a client only while a descendant lived.

## Fix

The node sees them all, and applies the same rule for it: a disk's `guests` may write, and are no older than the job.

Two cases were left. A file's server from before the job counted as an onlooker, and now counts whatever its age. And a node that was restarting
could name no guest, so such a job now waits for it. A longer outage is [N2262](N2262-contained-job-passes-over-long-outage.md).
`x121-contained-job-misses-more-guests.sh` fails without these.

## Test

`test/known/fixed/x121-*.sh`. Its guest used to be a shell that was forked before the job, which by that rule is an onlooker unless
both fell in one tick. It now starts later, as libvirt's does.

## Still open

The first form of that script is a real case, though: a process from before the job that becomes its guest. It failed in 4 of 12 runs, as the ticks fell.
`test/known/x121-*.sh` makes the guest older on purpose. No fix was built. Counting every writer would also fail a sound job whose disk an older program has open.

## Cost

While the node is down, a job in a container takes 15 s longer to end. One with `--commit` does not wait there, for the reason of N2222.
