# N74: a hung cache folder blocked guests' writes

## Who found it

A model tester, working on the review part.

## How it showed

With `cache` on a stopped FUSE file system, writes to a sound disk hung.

## Cause

Measuring a guest's room made a `stat` of the cache folder, under the overlay's lock.

## Fix

One goroutine, for which nobody waits, looks each second whether the cache shares the VMs' file system. The write path reads its
last answer.

## Test

`TestAHungCacheFolderHoldsUpNoWrite`. It fails on 352526e.

## Cost

Two `stat` calls a second.
