# N1628: one fetch that nobody can answer stops a host's warming

## Who found it

A model tester that reviewed the code for crashes, hangs and leaks.

## How it showed

A restarted node asked for an old plan, or a guest read a piece whose early publisher had died. An unrelated `publish --warm --tag` then took 584 s, and not 0.8.

## Cause

Idle work started only while the host had no more urgent fetch, even one that every source had refused.

## Fix

A fetch no longer holds idle work back once it has been through all its sources, and an origin has said that it lacks the piece.
Having run out of sources alone does not count, since that also happens in a fault, when guests need the link.

## Cost

A guest that waits for such a piece may find one window of idle work ahead of it when the piece appears.

## Test

The scheduler's scenario `idle-passes-lost-piece`, and both `test/known/fixed/n1628-*.sh`.
