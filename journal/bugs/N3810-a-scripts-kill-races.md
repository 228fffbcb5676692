# N3810: the scripts' `kill` has two races

## Who found it

A model, which ran the scripts while their processes were held up at random.

## How it showed

`files/reader-can-be-killed` waited in vain for a read to hang, since the node had answered it after `kill -STOP`.
`files/detach-after-reboot-removes-file` exited 2 with no output.

## Cause

A stopped process's other threads run on until one of them has had a processor for the signal.

The preamble's `kill` follows each process's parents up to the sandbox. Given a parent and its child, it killed the first and then traced the second.
If the parent ended in mid-trace, the child counted as a stranger, and got no signal. That this ended the second script is inferred, since it printed nothing.

## Fix

`kill -STOP` returns once no thread can run. Every process is traced before the first signal.

## Test

With the node's main thread at the idle priority on crowded cores, the first script failed 5 of 12 runs before, and none of 12 after.
Of 1,500 kills of a shell and its child, 247 failed before, and none after.

## Cost

A few milliseconds for each `STOP`.
