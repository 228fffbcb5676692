# N3870: a test kills a file's next server before that has connected

## Who found it

A model, repeating the tests of `test/files` four at a time on two cores.

## How it showed

`TestCommitTakesADiskWhoseFileFailedNoWriter` failed in 1 of 18 runs: the commit said that the file had lost its server while a process had it open.

## Cause

The test killed the server, closed the file, waited until the disk had no client, and killed the successor too. But the disk also has no client between one server's end and
the next one's connection. A successor that was killed then had never told the node anything, so the product was right to refuse the commit.

## Fix

The test waits until the node lists the successor, and only then closes the file. It makes no request meanwhile, so the successor must still connect by itself. It asserts the same.

## Test

With a build that pauses at random at its start and at locks, the test failed 10 of 30 times before, and 0 of 30 now.

## Cost

None.
