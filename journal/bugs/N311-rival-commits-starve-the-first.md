# N311: rival commits of one disk hold up the one that has it

## Who found it

A model tester, who was given the fixes of origins to break.

## How it showed

Three commits of one stopped disk each tried again when refused. The one that had the disk hung for 12 to 20 s, and `gc` waited
for it. 352526e does the same.

## Cause

From reading only: `Node.Changes` waits for the disk's clients to go while it has the VM's turn, which the first commit needs in
order to confirm.

## State

Open, with no fix tried. `test/known/n311-*.sh` shows it sometimes.
