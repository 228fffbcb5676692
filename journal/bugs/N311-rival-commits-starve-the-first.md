# N311: rival commits of one disk hold up the one that has it

## Who found it

A model tester, who was given the fixes of origins to break.

## How it showed

Three commits of one stopped disk each tried again when refused. The one that had the disk hung for 12 to 20 s, and `gc` waited
for it. 352526e does the same.

## Cause

`Node.Changes` waited a second for the disk's clients to go while it had the VM's claim, which the first commit needs in order to
confirm. A released claim went to whichever waiter woke first, so rivals could pass it among themselves.

## Fix

A commit waits for clients before it claims the VM. Claims are served in the order of their coming, so a repeated `detach` or
`attach --fresh`, which still waits with the claim, costs the commit one turn.

## Test

`TestRivalCommitsDoNotHoldUpTheOneThatHasTheDisk` and `TestCommandsForOneVMTakeTurnsInTheirOrder`.

## Cost

None.
