# X185: an only origin whose disk hangs keeps a host from looking for a holder

## Who found it

Earlier model testers left the lead, and another model tried it.

## How it showed

The origin's reads hung, and the two hosts that had last advertised an image were dead. A fourth host could not read it in 30 s, beside a third that held it.
The lead's cut in the middle of a handshake was not tried.

## Cause

The origin answers pings, so it keeps going from suspect to half-open, and `nextInSweep` never counts it as silent.

## Fix

`nextInSweep` passes over an origin that has owed the piece for 3 s, and has sent no other meanwhile. The script's read then takes about 7 s.

## Test

`test/known/fixed/x185-*.sh`, and the scheduler's scenario with two mute origins, which failed without the rule.

## Cost

A read that has waited 3 s for an early publisher or an overloaded origin may ask other hosts too. That was not measured.

## Tried or weighed, and dropped

Limiting the rule to trusted origins did not help, since this one is suspect most of the time.
