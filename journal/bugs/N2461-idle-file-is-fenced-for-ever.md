# N2461: a file hangs for good after its disk's folder was copied

## Who found it

A model tester, while it read the fix of X102.

## How it showed

The node lost `/dev/shm`, and its folder was replaced by a copy. Every later open of the disk's `--file` hung, even if nobody had had it open.
`attach --resume` exited 0, and changed nothing.

## Cause

The copy serves only processes that start later. The node sees the file's server, which is older than all of its users.

## Fix

A server that cannot connect asks the node whether its age is the reason. If so, it exits as soon as no open has returned, and
its holder starts another, which answers the opens that wait.

## Test

`test/known/fixed/n2461-*.sh`, which fails without the fix.

## Cost

The call `too-old`, five times a second while a server dials. Before Linux 6.9 the file is removed instead, and `attach --resume` brings it back.

## Tried or weighed, and dropped

Returning from `Serve` was built: in one run of ten it failed the waiting open before the process had gone.
Exiting after any refused connection would also do so at a plain stop of the node. Letting every file's server through the fence would let its guests through too.
