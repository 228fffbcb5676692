# X1: an exact copy of a host releases the original's image (open)

## Who found it

Known before this round.

## How it showed

A stopped host's disk is copied block by block. The copy runs with the same address and MAC address, and discards a kept disk. `gc`
frees the image, and the original's disk cannot be read.

## Cause

The origins cannot tell the copy from a restart.

## Why it stays open

Take two histories. In one, the host restarts and discards its disk, and `gc` must free the image. In the other its copy does so. The
running program reads the same files, address and cards in both, so the origins get the same messages, and free it in both. The farm's
ID and the mark in `vms/` are on the copied disk, so neither helps.

## Test

The script `x1-twin-releases-originals-image.sh` shows it.

## Tried

[doubt.md](../doubt.md) weighs seven options. The only safe one makes each run a host of its own, and then no image is freed after a
restart until someone runs `forget`.
