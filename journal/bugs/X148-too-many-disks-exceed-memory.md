# X148: a node with more disks than its budget holds exceeds it

## Who found it

It was already known.

## How it showed

A node that was restarted with 40 disks and `--memory 128MiB` took 149 MiB.

## Cause

Each busy disk has about 5 MiB of its own, and a restart keeps every disk.

## Why it is open

Refusing disks would stop running guests, and smaller shares would let one guest hold up another, as [the shares' design](../whole-shares.md) found.

Smaller shares were built again as a trial, with 256 KiB for every disk. The script's 100 disks then took 113 MiB instead of 547. But the scripts of N846 and N850 failed,
with reads of 2.3 to 3.4 s, though on crowded cores. That would trade running guests' deadline for the budget, so it was dropped.
No design keeps both in every case: 100 guests are promised 400 MiB of reads in progress.

## Test

`test/known/x148-*.sh` is expected to fail.
