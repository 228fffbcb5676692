# N542: many busy guests on one host have late reads 120 ms from the origin (open)

## Who found it

A model tester, who was given the fixes of overlays and front ends to break.

## How it showed

Eleven guests of one host each kept 16 cold reads of 256 KiB in flight, with no limit on the link. Reads took 2.2 to 2.5 s, and 1.7 s
with six guests.

## Cause

Not traced. It is probably [X30](X30-distant-origins.md)'s: what a host keeps in flight does not grow with its guests.

## Fix

None was tried.

## Test

`test/known/n542-*.sh` shows it.

## Cost

Reads are late, and none is wrong or fails.
