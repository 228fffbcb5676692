# N2172: a reader of a file keeps later writers out

This is open. It refuses writes, and loses nothing.

## Who found it

A model tester, working on clients and connectors.

## How it showed

While one process had a `--file` open for reading, another wrote to it and ended. A third was then offered the socket read-only.
The other order fails too: after a write through the socket, a new open of the file cannot write. Both end when the reader closes it.

## Cause

The node gives the file's server one role, which lasts until the server hangs up. It does that only at the file's last close.

## Test

`test/known/n2172-*.sh` shows the first order.

## Weighed and dropped

No fix was built. If the server dialled again at each change of writer, the disk would count as unused in between, and a `detach`
could take it from the reader. A sound fix needs a request by which a client gives its role back.
