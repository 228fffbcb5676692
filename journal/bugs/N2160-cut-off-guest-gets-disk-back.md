# N2160: a guest that was cut off gets its disk back

## Who found it

A model tester, working on clients and connectors.

## How it showed

`detach --force` took a resumed disk from a guest that had only read. After the next resume that guest reconnected, and overwrote
its successor's data.

## Cause

Such a disk is kept again, and that step never renewed the socket's name, as `detach --keep --force` does.

## Fix

Both steps now use one rule for whether a process is cut off.

## Test

`test/known/fixed/n2160-*.sh`, which fails without the fix.

## Cost

None.
