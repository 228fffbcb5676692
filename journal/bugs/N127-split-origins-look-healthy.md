# N127: origins that could not reach each other looked healthy

## Who found it

A model tester, working on the operator part.

## How it showed

Every change failed, while `farm` and the metrics showed nothing.

## Cause

An origin's health heeded only members that it had never met.

## Fix

Exchanges that have failed for 5 s are a problem, in `farm`, on the page and for `SwarmbootOriginProblem`. `/readyz` still passes:
the origin serves boots, and an upgrade waits for it while the other restarts.

## Test

`TestAnOriginThatHasLostAnotherHasAProblemButIsReady`.

## Cost

An origin cannot tell a dead peer from a cut, so one that is down for 2 minutes also raises that alert on the other.
