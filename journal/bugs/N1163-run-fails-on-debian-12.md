# N1163: `run` started no job on Debian 12's kernel

## Who found it

A model tester, who ran the upgrade's check on Debian 12 machines. It came with 1398bf9, and was never released.

## How it showed

On Linux 6.1.0-61, `swarmboot run a -- /bin/true` exited 1 with "a signal came before /proc/self/exe started": always on one processor,
and half of the time on two.

## Cause

`spawn` took `PF_FORKNOEXEC`, just after the start, for a child's death. That kernel closes the child's descriptors, which ends the wait
for its start, before it clears the flag.

## Fix

The child must also have `PF_EXITING`, which every kernel sets before a dying process closes its descriptors.

## Test

`TestAChildThatIsHalfwayThroughExecHasNotDied`. The kernel that the tests run on never shows the bug. In an emulated Debian 12 guest,
6 of 6 jobs failed without the fix, and 30 of 30 passed with it.

## Cost

None.
