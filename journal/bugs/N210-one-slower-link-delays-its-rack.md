# N210: one host with a slower link can make its rack's reads late

## Who found it

A model tester, working on the core.

## How it shows

One host has 100 Mb/s, and both origins are up. On 352526e the other hosts' reads took 2.8 to 5 s.

## Cause

Most of it was [N71](N71-slow-host-delays-others.md). In a trace of what was left, the slow host's pieces took up to 0.6 s each.
They came to hold a guest's room, so its other pieces waited too.

## Fix

`passStraggler`: a piece that has been overtaken, and whose wait no queue explains, gives back its room.

The fix of [N405](N405-crawling-rack-and-origin.md) also passes over a relay that origins keep outrunning. With both, four runs of
the tester's script had no late read of 47,700, and a worst of 1.30 to 1.60 s, while a farm of 100 hosts shared their eight cores.
Before either, ten runs on a busy machine had up to 38 late reads of 9,000, and 2.63 s. On a quiet one the script passed without them too.

## Tests

The scenarios `stragglers-make-room` and `slow-pieces-keep-their-room`.

## Cost

A guest may have more in flight at a slow source than its room.

## What was tried

Without the condition that the piece was overtaken, rooms no longer shrank, and a simulated host with a crawling link fetched each piece 1.7 times.
