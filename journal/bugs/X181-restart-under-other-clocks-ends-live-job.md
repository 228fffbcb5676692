# X181: a node takes live jobs for ended after its clock or boot ID changes

## Who found it

A lead from an earlier model tester's report.

## How it showed

A node that restarted in a time namespace, or under a boot ID that a container had mounted over the kernel's, ended a live job's
tenancy. Both repeat on the real system.

## Cause

A process is known by its boot ID, PID and start, and `/proc` adds the reader's offset to the start.

## Fix

Starts are taken back to the host's clock. A boot ID that is not on `proc` is no evidence that a process has ended.

Under a new such ID the node still refuses a plain job's unsynced disk, and sets its receipts and watermarks aside as after a power
loss. A loss of unflushed writes by the device in that same restart would go unnoticed. That was not tried.

## Test

`test/known/fixed/x181-*.sh`.

## Cost

None.
