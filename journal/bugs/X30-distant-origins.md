# X30: reads are late far from the origins (open)

## Who found it

Known before this round.

## How it showed

One host, whose guest keeps 16 reads of 256 KiB in flight, reaches its origin through a proxy that delays. One run each:

| Round trip | Worst read before, s | With a wider room, s |
|---|---|---|
| 300 ms | 1.53 | 1.21 |
| 600 ms | 2.99, with 9 of 110 late | 1.82 |

## Cause

A host kept at most 2 MiB in flight, and such a guest asks for 5 MB. So each read took three round trips, and more for its index pages.

## Fix

`distanceFactor` adds as much room again for each 200 ms to the nearest origin, up to four times. Nearer farms are not affected.
The scenario `distance-widens-the-room` fails without it. It costs up to 8 MiB in flight on a distant host.

## State

Narrowed, and open. `test/known/x30-*.sh` shows it at a round trip of 1 s. These are also left:

| Case | Measured |
|---|---|
| The load begins before a distant link is up | Simulated: 0.75 s at 300 ms, but 3.6 s at 400 ms, where it was 7.3. The step was not traced |
| The hosts are 100 ms from each other too | Simulated: 4.3 s. A relay's round trips count as a queue, which shrinks the room |
| An origin names a holder that is mute | With scripted peers, a late read waits 0.8, 0.9 and 1.1 s with origins 150, 200 and 300 ms away. Two such holders in a row pass 2 s at 300 ms |
| TCP's back-off just after a host's own link was slow | Not measured |
