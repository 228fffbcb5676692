# N2251: a mapping stays old after the node's upgrade

## Who found it

A model that tested the fixes of files and of the libvirt hook.

## How it showed

A `--file` was mapped under a node of 0.5.0. After that node's upgrade, the mapping still missed writes through the socket.

## Cause

The old node grants no lease, so nothing ever had those pages dropped.

## Fix

No page is filled without a lease. The first fix dropped such pages when the connection to the node ended, which left them old until then.

## Test

`test/known/fixed/n2251-*.sh`, which fails without the fix.

## Cost

[A mapping waits](X172-open-file-misses-write.md#under-a-node-of-050) until the node is upgraded.
