# N102: KILL to `run` and its children left QEMU running

## Who found it

A model tester, working on the jobs part.

## How it showed

After `pkill -9 -P $pid; kill -9 $pid`, the job's QEMU lived on with its disk deleted.

## Cause

Only `run` and the keeper, its child, knew the job's processes.

## Fix

There are two helpers, and either ends the job when `run` has gone. The guard is `run`'s child, outside its group and session. The
keeper is in the group, but is the guard's child. Neither way to kill reaches both.

## Test

`TestEverythingThatAJobStartedEndsWithIt`, with the ending "KILL to the children and the runner".

## Cost

See [N100](N100-signal-to-children-swallows-cancel.md).

## Tried or weighed, and dropped

A keeper that is handed to `init` leaves nobody to inherit the job if it is killed. A cgroup is not always delegated.
