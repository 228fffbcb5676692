# N202: one dead host hid its whole rack

## Who found it

A model tester, working on the core.

## How it showed

With the origin down, and one host of the only rack that held the image, another rack's reads failed.

## Cause

The search asked one host of each other row, and no other when that one was down.

## Fix

The sweep of [N79](N79-held-pieces-not-found.md).

## Test

The scenario `sweep-the-farm`.

## Cost

As for N79.
