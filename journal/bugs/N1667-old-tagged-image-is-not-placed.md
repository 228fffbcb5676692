# N1667: a tagged image is not placed behind 64 newer releases

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

Every job booted one tag, and no host placed its image.

## Cause

Origins announced only the newest 64 releases, and hosts place only what is announced.

## Fix

The images of the announced tags, which are the 256 that moved last, are announced too. The manual now gives both limits.

## Cost

The list that hosts hear can have up to 256 more images.

## Test

`test/known/fixed/n1667-*.sh`.
