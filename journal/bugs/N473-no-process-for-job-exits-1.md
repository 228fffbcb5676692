# N473: `run` exited 1 when it could not fork

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

Near `RLIMIT_NPROC`, 10 of 60 jobs looked like failed tests.

## Cause

The helpers' report of a failure was only text.

## Fix

It also says whether the host was short of processes, memory or descriptors, and `run` then exits 75.

## Test

`TestAHostThatIsOutOfProcessesIsWorthRetrying`.

## Cost

None.
