# N204: a host was reported warm without the hot set

## Who found it

A model tester, working on the core.

## How it showed

The origin stalled for 1 s as a host took the order.

## Cause

After 0.5 s the resolver falls back on the plan that it remembers, which is right for an attach. Warming took that for the latest
plan.

## Fix

An order, and warming in the background, need an origin's answer, and try again without one. A host's own `warm` waits 10 s before
it falls back.

## Test

`TestAnOrderWaitsForThePlanThatTheOriginHas`. It fails without the fix.

## Cost

With no origin, `warm` on a host takes 10 s longer.
