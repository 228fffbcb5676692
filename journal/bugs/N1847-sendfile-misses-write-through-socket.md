# N1847: `sendfile` misses a write through the socket

## Who found it

A model that tested the fixes of files and formats.

## How it showed

A program kept a file open. After a flushed write through the socket, `pread` gave the new bytes and `sendfile` the old ones. In 0.5.0 both are stale.

## Cause

`sendfile` and `splice` use the page cache, although the server asks for direct I/O.

## Why it is open

As with a mapping (X172), the kernel asks the server nothing once it has the page. The node would have to hold each write's reply until every file's server
had dropped those pages, so a stopped server would stop the socket's guest. That was weighed and not built.

## Test

`test/known/n1847-*.sh`, which is expected to fail.
