# N2166: a job exits 1 after moving a tag

## Who found it

A model tester, working on clients and connectors.

## How it showed

`run --json --commit --tag` had no room for its last line. It exited 1, which says that no tag has changed.

## Cause

The commit reserves 4 KiB of output, and a VM with several disks needs more. `run` printed as a command that changes nothing does.

## Fix

After a commit it exits 75, like any change whose result is lost.

## Test

`test/known/fixed/n2166-*.sh`, which fails without the fix.

## Cost

None.
