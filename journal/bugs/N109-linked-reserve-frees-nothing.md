# N109: `cp -al` made the reserve useless

## Who found it

A model tester, working on the operator part.

## How it showed

Deleting its files freed nothing, so `rm` and `gc` failed on a full disk.

## Cause

The copy had a link to each.

## Fix

A file with another link is made again.

## Test

`TestAHollowReserveIsMadeAgain`.

## Cost

The copy keeps the old reserve's room.
