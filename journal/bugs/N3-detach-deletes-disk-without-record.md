# N3: a plain detach deleted a kept disk whose record was damaged

## Who found it

A model tester, working on the jobs part.

## How it showed

With `vm.json` empty or gone after a restart, a job's plain `detach` exited 0 and deleted the kept disk. Such a disk also held up
`drain --wait` for ever.

## Cause

The node stood in a blank record, and the rules read its `kept: false` as a fact.

## Fix

The rules are told that the record is unread. They then refuse every `detach` but one with `discard` and no `id`. Every command
first tries the disk's files again, and a record that was known is never replaced by a blank one. A drain waits for such a disk
only while a process that had it open still runs.

## Test

`TestADiskWithoutARecordNeedsADiscardAndHoldsUpNoDrain`, and the move `mislayRecord` in `TestADisksLifeFollowsTheModel`.
`TestADamagedVMIsRefusedAlone` relied on the bug, and now discards.

## Cost

A clean-up step fails on such a disk, until an operator restores the record or discards it.

## Tried or weighed, and dropped

Standing in a kept record is shorter, but `vms` would then state what the node does not know, and a drain would not wait for a
live guest.
