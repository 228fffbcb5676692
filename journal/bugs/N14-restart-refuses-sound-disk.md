# N14: the restart that should cure a failed sync refused a sound disk

## Who found it

A model tester, working on the disks part.

## How it showed

After a passing device error and a restart, the disk was refused with the advice to discard it, once for each 16 MiB that had been
unflushed.

## Cause

Linux keeps a failed write-back for the next sync of that file, in whatever process. The first node stopped at the first segment
that failed, so recovery met the others' old errors and took them for new ones.

## Fix

Recovery writes a segment's unflushed records again and syncs them. If that fails, it does both once more, and only the second
failure counts. Whether anything was lost is for the checksums and the receipt to say ([N1](N1-restart-hides-failed-sync.md)).

## Test

`TestOldWriteErrorsDoNotRefuseASoundOverlay`, and the model test of N1. Both fail on 352526e.

## Cost

After a kill, the unflushed tail is read twice, from memory.

## What was tried or weighed

Having the failing node sync every segment would not help a node that was killed.
