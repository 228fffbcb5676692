# N1501, afterwards: a job commits, exits 0 and leaves its disk kept

## Who found it

A model tester, as a lead: 3 of 37 jobs that committed under restarts of the node.

## How it showed

The image was published, and the disk stayed until somebody discarded it.

## Cause

A restart after the commit's last read cut off `run`'s own connection. The node counts such a process as a client while it lives, so it refused
that same process's release. A node that stayed away for the release also kept the disk, as for a killed job.

## Fix

A release ends its caller's standing as a cut-off client. If the node is away, `run` leaves the note of a passed job, which the node takes for the release.

## Test

`TestACommittedDiskGoesAlthoughARestartCutItsCommitOff` and `TestACommittedDiskGoesOnTheNoteOfItsJob`. Both fail without the fix. The tester's load was not run again.

## Cost

None.
