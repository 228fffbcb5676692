# N2162: a restart during a commit marks a sound disk for good

## Who found it

A model tester, working on clients and connectors.

## How it showed

The node restarted during a `commit` of a VM that was shut off. The disk then had the trouble `cut_off`, and `run --resume
--commit` refused it.

## Cause

The commit's connection counted as that of a guest, which never came back.

## Fix

The connection that follows a process's request for a disk's changes is a reader's. Readers are not awaited after a restart.

## Test

`test/known/fixed/n2162-*.sh`, which fails without the fix.

## Cost

A commit shows with the role `reader`, and no longer `open`.

## Weighed and dropped

Excusing every client that had not written would also excuse a guest whose first write failed while the node was down.
