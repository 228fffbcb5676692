# N72: one guest's connections delayed its neighbour

## Who found it

A model tester, working on the core part.

## How it showed

Under `--memory 128MiB`, beside a guest with 40 connections, 16 reads of 256 KiB took 20 s. They now take 1 s.

## Cause

The budget was divided by connections, and each connection had a place in the queue for oversize requests.

## Fix

It is divided by connected disks, and then among each disk's connections. A disk holds at most its share of the oversize pool, or one request.

## Test

`TestADisksManyConnectionsTakeNothingFromItsNeighbour`.

## Cost

A disk with many connections gets less than it did. A connected disk has its share even while it is idle.
