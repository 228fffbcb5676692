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

A host now also reports the VMs that wait for an image, and `farm --vm` shows them. They count in no figure.

## Cost

A report grows by about 350 bytes for each waiting job, of which it lists at most 256.

## Test

`test/known/fixed/x153-*.sh`. Each failed before its fix.
