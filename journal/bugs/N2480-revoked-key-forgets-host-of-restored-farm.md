# N2480: a revoked key forgets a host of a restored farm

## Who found it

[A model tester](../testing/operator-last-fixes.md), trying every command with a revoked key against X129's fix.

## How it showed

A farm was restored from a backup that was older than a revocation, while a host with a kept disk on a removed image was off. Before the loss was
accepted, the revoked key ran `forget --force` on that host. After the manual's steps, `gc --grace 0` freed the image, and the disk was refused.

## Cause

A restored farm refused commands with an ID, and sweeps. Forgetting hosts is neither.

## Fix

It refuses that too, until the loss is accepted. Members can still be forgotten, since the restore needs that, and a forgotten member rejoins.

## Test

`test/known/fixed/n2480-*.sh`, which fails without the fix.

## Cost

After a restore from a backup, `forget` of a host exits 75 until `forget --lost-history`.

## Tried and dropped

Nothing else was built.
