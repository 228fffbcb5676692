# X153: a waiting job is silent, and `farm` leaves things out

## Who found it

A model tester that followed the manual as a newcomer.

## How it showed

`run --wait` printed nothing, and `farm --vm` did not know the job. `farm` repeated a sentence after a restore, and did not show a healthy witness.

## Cause

A host reports disks, and a waiting job has none yet. Two checks of an origin can give one problem.

## Fix

A job says after a second that it waits. `farm` lists witnesses, and drops a problem that is word for word another; that was not tried after a
restore.

Still open: `farm --vm` does not know a waiting job. That needs a new kind of entry in hosts' reports, which was not built.

## Cost

None.

## Test

`test/known/fixed/x153-*.sh`. `test/known/x153-*.sh` is expected to fail.
