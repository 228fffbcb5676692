# X1: an exact copy of a host releases the original's image

## Who found it

It was already known.

## How it showed

A stopped host's disk is copied block by block. The copy runs with the same address and MAC address, and discards a kept disk. `gc`
frees the image, and the original's disk cannot be read.

## Cause

The origins cannot tell the copy from a restart.

## Why two lone writers could not fix it

Take two histories. In one, the host restarts and discards its disk, and `gc` must free the image. In the other its copy does so. The
running program reads the same files, address and cards in both, so the origins get the same messages, and free it in both. The farm's
ID and the mark in `vms/` are on the copied disk, so neither helps.

## Tried

[doubt.md](../doubt.md) weighs seven options. The only safe one makes each run a host of its own, and then no image is freed after a
restart until someone runs `forget`.

## The fix: one log

The two histories still look alike, so [the log](../one-log.md) treats both as the dangerous one for a while. It notes each new run of a known host. An image that was
bound before such a restart stays in the trash for 7 days after it, in which the original can call. Its claim then holds the image like any other.

`fixed/x1-twin-releases-originals-image.sh` checks that, and that the claim outlasts `--grace 0`.

It costs a week of removed images. A host that stays off for longer while its copy runs loses the image, until the same bytes are published again.
