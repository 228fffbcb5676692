# N2483: a command exits 1 on a full disk of its own machine

## Who found it

An earlier model tester left the lead for `export`. [A model tester](../testing/operator-last-fixes.md) reproduced it, and found the rest.

## How it showed

`export`, `backup` and `publish` exited 1 when their output, their store or `TMPDIR` was full. The same commands succeeded once there was room.

## Cause

X189 gave 75 only to an origin's answers.

## Fix

Every command that fails for lack of room or quota exits 75. One that cannot print its result exits as before.
A full `TMPDIR` that only `qemu-img` meets, while it converts an image, is not recognised.

## Test

`test/known/fixed/n2483-*.sh`, which fails without the fix.

## Cost

A script that repeats on 75 now repeats until there is room.

## Tried and dropped

Nothing else was built.
