# N443: a half-upgraded farm removed images by the old rules

## Who found it

A model tester, working on the operator part.

## How it showed

With only the origin whose address sorts last upgraded, `rm` and `gc --keep-last` went through, and removed a name that a stopped host could
be using.

## Cause

The first origin decides, and only one of this release checked the others' rules.

## Fix

Before a removal, the command asks each origin for its rules, and exits 75 if one is older. A command of an earlier release cannot ask, so
the upgrade starts with the origin whose address sorts first.

## Test

A script that built the third release checked it.

## Cost

One more round trip for each removal. This release's `rm` and `gc --keep-last` also refuse a farm in which no origin is upgraded.

## Tried

An upgraded origin cannot refuse for the old one: an exchange does not say which command it is for, so it would have to block every change.

## Since then

Releases no longer share a farm ([one log](../one-log.md)), so this cannot happen, and its script is gone. `TestAnUpgradeUnderGuests` checks that they refuse each other.
