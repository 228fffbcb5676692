# N107: a power loss emptied the reserve

## Who found it

A model tester, working on the origins part.

## How it showed

The files came back empty and were never filled, so `gc` later failed on a full disk.

## Cause

They were not synced, and were counted by name.

## Fix

They are synced, and one that is short is made again.

## Test

`TestTheReserveOutlivesAPowerLoss` and `TestAHollowReserveIsMadeAgain`.

## Cost

A publish that makes the reserve grow waits for up to 164 MiB to be synced.
