# N1441: a `forget` on an origin that had been paused let `gc` free an image in use

## Who found it

A model tester, who was given the fix of [N1200](N1200-suspended-origin-counts-as-watching.md) to break, on a QEMU guest that was really paused. 352526e has it too.

## How it showed

Origin A was a paused VM. B served a new host, which kept a disk and went off, and then B was lost. `forget B` was run on A's machine, and `gc` freed the disk's image.

## Cause

The command's clock was taken as proof that A had watched B all along, but it had stood still as long as A's.

## Fix

The order carries no time, and a `forget` of an origin always adds the row for unknown hosts.

## Test

`TestAnOriginWhoseClockStoodStillHasNotWatched` fails without the fix. `TestOnlyAnOriginThatCouldHaveRunUnobservedLeavesUnknownHosts` used a `forget` to show the watch, and now uses a replacement.

## Cost

Retiring an origin always takes a second `forget`, before which `gc` frees no earlier image. The runbook has the step.

## Weighed, and dropped

Trusting only a command with another boot ID misses two machines that were paused together.
