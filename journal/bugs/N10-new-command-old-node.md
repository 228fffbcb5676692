# N10: new commands lost disks on a node that had not been restarted

## Who found it

A model tester, working on the operator part.

## How it showed

Against a node of efbb8a3, `run --resume` exited 0 and the kept disk was deleted, and after `detach --keep --ttl 0` the disk
expired.

## Cause

Both requests were valid for that node, and meant something else to it.

## Fix

Every release refuses a field that it does not know. `run --resume` sends `pending` ([N5](N5-cancelled-resume-deletes-disk.md)),
and a time to live of 0 comes with a default of 0, which changes nothing. The command says that the node needs a restart, and
exits 75.

## Test

`TestAnOlderNodeRefusesWhatItWouldGetWrong`.

## Cost

`run --resume` also fails on a node of 352526e, until that has restarted.

## Tried or weighed, and dropped

Asking for the version first leaves a gap, in which another node may take over. That is enough only where nothing can be lost, as in
[N253](N253-vhost-form-empty-on-old-node.md).
