# N1482: an origin that starts on a copy of the other's store needs a `forget` (no promise broken)

## Who found it

A model tester, who was given the fix of [N1461](N1461-other-origins-backup-frees-image.md) to break.

## How it showed

B's new disk was seeded with a copy of A's store, while A watched. `gc` then spared every earlier image until a `forget`, and the manual said that it would not.

## Cause

It is the cost of N1461's fix. B cannot know that A has watched.

## Why it stays

`gc` errs on the safe side, and prints the ID. The manual now names the case. An origin that starts empty, as the runbook has it, needs no such step.
