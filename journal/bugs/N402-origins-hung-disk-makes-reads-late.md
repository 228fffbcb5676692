# N402: an origin's hung disk makes a few reads late (narrowed)

## Who found it

A model tester, working on the core. 352526e has it too.

## How it shows

One origin's disk hangs, with four fifths of the image in its page cache. A few reads take 2 to 3 s beside a sound and idle origin.

## Cause

The origin goes on sending cached pieces, so nobody suspects it. At the deadline a fetch asks it again, and the sound one only at 1.2 s.

## Fix

The deadline asks the piece's own origin last, unless the other has lost more races, and the next origin after 400 ms and not 800.
An origin that keeps losing becomes suspect, as a relay does in [N405](N405-crawling-rack-and-origin.md).

## State

Narrowed, and not confirmed as fixed. Nine runs of `test/known/n402-*.sh` had no late read, and a worst of 1.24 to 1.96 s. But the two
runs before the fix had none either, at 1.78 and 1.87 s. On a busy machine, a short queue at the sound origin still lets the hung one
be asked first, and a piece then takes up to 1.4 s.

## Tests

The scenarios `other-origin-first`, `losing-origin-last` and `next-deadline`.

## Cost

A second copy is read by an origin that may not have it in memory.

## What was tried

Waiting up to 200 ms for the other origin. Simulated reads beside a paused or crawling host then took over their test's 500 ms,
and two runs of six on a very busy machine still had late reads, of up to 2.21 s.
