# N229: a host at its limit of disks failed jobs with 1, or passed the limit

## Who found it

A model tester, working on the clients part.

## How it showed

`run` exited 1 on a host with 1,024 disks, and attaches at the same time made more.

## Cause

The error was a plain one, and the count left out disks that were being made.

## Fix

An attach holds its place, and a refusal exits 75.

## Test

`TestTheLastPlaceOnAHostGoesToOneVM`.

## Cost

None.
