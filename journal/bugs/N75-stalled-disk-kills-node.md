# N75: a stalled disk crashed the node with 10,000 threads

## Who found it

A model tester, working on the review, machines part.

## How it showed

44 guests each had 256 reads of their own writes in flight when the device stalled, and the node died of thread exhaustion.

## Cause

Each request has a goroutine, and each `pread` that waits holds a thread.

## Fix

An overlay has at most 16 reads at the device, and all overlays together 128. The rest wait in order, with no thread. Writes and
flushes were already one at a time for each disk.

## Test

`TestAStalledDeviceHoldsFewThreads`. It fails on 352526e.

## Cost

One guest's reads of its own uncached writes have a depth of 16 at the device.
