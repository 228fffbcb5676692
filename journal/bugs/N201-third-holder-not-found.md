# N201: a piece's third holder was not found

## Who found it

A model tester, working on the core.

## How it showed

With the origin and the two latest advertisers down, reads failed beside five hosts that held the image.

## Cause

Only two holders of a piece are remembered, and nothing else asked the row.

## Fix

The sweep of [N79](N79-held-pieces-not-found.md).

## Test

The scenario `sweep-the-row`.

## Cost

As for N79.
