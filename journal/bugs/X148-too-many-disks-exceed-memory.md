# X148: a node with more disks than its budget holds exceeds it

## Who found it

Known before this round.

## How it showed

A node that was restarted with 40 disks and `--memory 128MiB` took 149 MiB.

## Cause

Each busy disk has about 5 MiB of its own, and a restart keeps every disk.

## Why it is open

Refusing disks would stop running guests, and smaller shares would let one guest hold up another, as [the shares' design](../whole-shares.md) found.
Neither was tried again.

## Test

`test/known/x148-*.sh` is expected to fail.
