# N1104: reads are just late while an origin and two hosts lose their large packets (narrowed, open)

## Who found it

A model tester, attacking [N1101](N1101-links-stay-stuck-after-lost-packets.md)'s fix, which makes it worse.

## How it showed

One origin and two hosts of 20 kept losing large packets. On healthy hosts, 1 to 6 reads of 1,900 took 2.1 to 2.4 s, in 4 runs of 7. Before that fix none did, and the worst took 1.83 s.
On shared cores both were late.

## Cause

Not proved. Handshakes and pongs are small, so each new link to those machines is trusted, and a read loses one deadline at a relay and another at the origin.
A stuck link used to hold the pongs back too, for a minute.

## What was weighed

No fix was built. Keeping a peer suspect over a new link would last only until its first pong. Only a ping as large as a piece would tell, which changes the wire.
N1101's fix stays, since that bug gave reads of up to 24 s after the fault had ended.

## Test

`n1104-lost-large-packets-make-reads-late.sh` shows it.

## Since the reservation

Only delivered pieces clear a suspect, and a new link does not: see [reservation](../reservation.md). On crowded cores 3 runs of 12 were still late, until the hedge delay stopped stretching while answers are quick.
The worst read of the script then took 1.04 to 1.84 s in eleven runs on quiet cores. That is too near 2 s to call it fixed.

## Traced again

Still open. [Tracing the late reads](../late-reads.md) has the latest runs and the designs that were tried.

[An account of the first two seconds](../first-two-seconds.md) has six more designs, of which none was kept.

## Since origins say how full they are

Ten runs on a busy machine had worst reads of 1.11 to 1.47 s. Three more, on a later build, had 1.38, 1.48 and 2.00. That last one was not traced, so this stays open.
