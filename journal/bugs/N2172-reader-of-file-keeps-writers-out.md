# N2172: a reader of a file keeps later writers out

## Who found it

A model tester, working on clients and connectors.

## How it showed

While one process had a `--file` open for reading, another wrote to it and ended. A third was then offered the socket read-only.
The other order fails too: after a write through the socket, a new open of the file cannot write. Both end when the reader closes it.

## Cause

The node gives the file's server one role, which lasts until the server hangs up. It does that only at the file's last close.

## Fix

The server gives its role back with the call `resign`, when the last handle that can write is closed, and before the next is opened.
The node then treats it as a newcomer. A handle that was open during a write through the socket still never writes, and until it is closed, nor does any other.

## Test

`test/known/fixed/n2172-*.sh`, which fails without the fix.

## Cost

One call to the node after a writer's last close, and one in a writer's open beside readers.

## Weighed and dropped

If the server dialled again at each change of writer, the disk would count as unused in between, and a `detach` could take it from the reader.
