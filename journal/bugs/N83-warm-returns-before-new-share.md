# N83: draining a host ended `warm --wait` too soon

## Who found it

A model tester, working on the core part.

## How it showed

The command waited for one slow host, which was then drained. It exited 0 at once, while nobody held that host's share.

## Cause

A host reported an order as done once and for good, though its share grew. And the origin counts a drained host out before the
others have heard of it.

## Fix

An order remembers the share for which it was done, and is pending again until a new one is placed. After any host leaves during a
wait, the command waits 10 s more, in which the others say so.

## Test

`TestAnOrderIsPendingAgainWhenTheShareGrows`. It fails without the fix.

## Cost

`warm --farm --wait` and `publish --warm` take at least 10 s more if a host goes down or is drained meanwhile.

## What was tried or weighed

Reporting an order as pending whenever the placer is at work would never finish on a busy farm, since any attach starts a pass.
