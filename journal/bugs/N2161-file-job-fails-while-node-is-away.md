# N2161: a sound job with a file fails if it ends while the node is away

## Who found it

A model tester, working on clients and connectors.

## How it showed

The job closed its `{file}` and exited 0. `run` named its own `serve-files` as a leftover, and exited 1.

## Cause

Without the node, `run` went by the clients that it had last seen. It also ended the server before that could sign off, which made
`--commit` refuse the disk.

## Fix

The server gives its number of opens through `statfs`, and `run` goes by that while the node is away. Under `--commit`, `run`
first waits for the node, so the server signs off.

The first fix still believed a node that answered. Under load, one more job failed so, just after a restart of the node. Now a job's
own server counts only while a file is open, and `run` waits for it to sign off before ending it.
The first fix also caused N2222.

## Test

`test/known/fixed/n2161-*.sh`. One fails without the first fix, and the other without either half of the second.

## Cost

If the node stays away, a job with a file and `--commit` waits 30 s in place of 15.
