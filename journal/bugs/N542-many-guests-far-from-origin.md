# N542: many busy guests on one host have late reads 120 ms from the origin

## Who found it

A model tester, who was given the fixes of overlays and front ends to break.

## How it showed

Eleven guests of one host each kept 16 cold reads of 256 KiB in flight, with no limit on the link. Reads took 2.2 to 2.5 s, and 1.7 s
with six guests.

## Cause

The guests of a host shared 2 MiB in flight, or had 256 KiB each. At 120 ms that is 2 MB/s a guest.

## Fix

[X30](X30-distant-origins.md)'s `lineRoom`. The tester's script then took 0.39 to 0.62 s.

## Test

`TestManyGuestsOfOneHostMeetTheirDeadlineFarFromTheOrigins` in the simulator: 0.72 s at 120 ms, and 2.24 without the fix.

## Cost

Each guest may have 1.2 MB in flight at that distance.
