# N2262: a contained job passes with a guest left, if the node stays away

## Who found it

A model tester, who tried to break [the later fixes of jobs](../testing/later-fixes-of-jobs.md).

## How it showed

A job in a container left a guest outside, and ended during an outage of 17 s. It exited 0.

## Cause

Only the node can see that guest. The fix of X121 waited 15 s for it, and then took its silence to mean that there was none.

## Fix

Such a job exits 75, and says why. It waits with the function that the rest of `run` uses.

## Test

`test/known/fixed/n2262-*.sh`, which fails without the fix.

## Cost

A sound job in a container also exits 75, if the node stays away for 15 s after its command's end.
