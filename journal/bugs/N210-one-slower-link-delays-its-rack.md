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

## State

Narrowed, and not confirmed as fixed. Four runs of `test/known/n210-*.sh` gave no late read, and a worst of 1.23 to 1.68 s. But three
runs without the rule gave none either, at 1.74 to 1.90 s. Earlier, ten runs on a busier machine had up to 38 late reads of 9,000, and 2.63 s.

## Tests

The scenarios `stragglers-make-room` and `slow-pieces-keep-their-room`.

## Cost

A guest may have more in flight at a slow source than its room.

## What was tried

Without the condition that the piece was overtaken, rooms no longer shrank, and a simulated host with a crawling link fetched each piece 1.7 times.
