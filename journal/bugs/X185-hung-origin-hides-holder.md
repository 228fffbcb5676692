# X185: an only origin whose disk hangs keeps a host from looking for a holder

## Who found it

Earlier model testers left the lead, and another model tried it.

## How it showed

The origin's reads hung, and the two hosts that had last advertised an image were dead. A fourth host could not read it in 30 s, beside a third that held it.
The lead's cut in the middle of a handshake was not tried.

## Cause

The origin answers pings, so it keeps going from suspect to half-open, and `nextInSweep` never counts it as silent.

## Fix

None yet.

## Test

`test/known/x185-*.sh`.

## Cost

None.

## Tried or weighed, and dropped

`nextInSweep` can pass over an origin that has owed the piece for 3 s, and has sent no other meanwhile. With that the script's read took 6 s, and no
scenario of the scheduler changed. It is left out only because there was no time to run the fault tests with it: a read that waits for an early publisher
or an overloaded origin may sweep too. Limiting that rule to trusted origins did not help, since this one is suspect most of the time.

The rule was built a second time. The script's read took 7 s in one run, and a scenario with two mute origins failed without the rule.
The fault tests were again not run with it, so it is still left out.
