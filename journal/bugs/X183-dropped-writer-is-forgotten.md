# X183: a writer that the node drops stops being the writer

## Who found it

A lead from an earlier model tester's report.

## How it showed

A client writes, and then sends a broken request. The node dropped it and listed no client, so another process could write, or a
`detach` could delete the disk.

## Cause

Any end of a served connection counted as the client's own goodbye.

## Fix

A dropped client stays one, as after a restart, until it exits or comes back and hangs up.

## Test

`TestAWriterThatTheNodeDropsIsStillTheWriter`.

## Cost

None.
