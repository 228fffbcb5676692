# N92: one file of absurd length killed the node at every start

## Who found it

A model tester, working on the review part.

## How it showed

One flipped bit added a terabyte to a segment's length, and the node ran out of memory while it opened that disk.

## Cause

Recovery read all that followed the log's end into one buffer of the file's stated size. `vfs.ReadFile` did the same for `vm.json`
and every other state file, and a checkpoint was summed to its end before anything else was checked.

## Fix

Recovery searches in steps, and only as far as a record can start. A checkpoint's entries are checked before its sum, so zeros end
the reading. `vfs.ReadFile` refuses over 1 GiB, which for a state file counts as damage.

## Test

`TestAFileOfAbsurdLengthIsNotReadWhole` and `TestAFileOfAbsurdLengthIsDamaged`. Both run out of memory on 352526e.

## Cost

None. A state file that damage has lengthened to less than 1 GiB is still read whole.
