# N2250: an exit loses stores to a mapped file

## Who found it

A model that tested the fixes of files and of the libvirt hook.

## How it showed

A job stored to 512 pages of a mapped `--file`, and exited while the node was paused for a second. `run --commit` published 448 of
the stores, and exited 0. With 0.5.0 it published all.

## Cause

The kernel writes the pages back in the name of the exiting process, and [X133's fix](X133-file-server-killed.md) gave up every
request of such a process.

## Fix

A write-back is never given up.

## Test

`test/known/fixed/n2250-*.sh`, which fails without the fix.

## Cost

A process that waits for a write-back may be unable to die until the node answers, as in 0.5.0.
