# N402: an origin's hung disk makes a few reads late (open)

## Who found it

A model tester, working on the core. 352526e has it too.

## How it shows

One origin's disk hangs, with four fifths of the image in its page cache. A few reads take 2 to 3 s beside a sound and idle origin.

## Cause

The origin goes on sending cached pieces, so nobody suspects it. At the deadline a fetch asks it again, and the sound one only at 1.2 s.

## State

Open, and no fix was tried. One run of `test/known/n402-*.sh` since the fix of [N210](N210-one-slower-link-delays-its-rack.md) passed, at 1.78 s.
The next thing to try is to ask the other origin first at the deadline.
