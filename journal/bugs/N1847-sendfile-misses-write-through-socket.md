# N1847: `sendfile` misses a write through the socket

## Who found it

A model that tested the fixes of files and formats.

## How it showed

A program kept a file open. After a flushed write through the socket, `pread` gave the new bytes and `sendfile` the old ones. In 0.5.0 both are stale.

## Cause

`sendfile` and `splice` use the page cache, although the server asks for direct I/O.

## Fix

That of [X172](X172-open-file-misses-write.md), which also has the cost and the limit.

## Test

`test/known/fixed/n1847-*.sh`, which fails without the fix.
