# N8: a repeated attach dropped `keep_on_failure`

## Who found it

A model tester, working on the jobs part.

## How it showed

An agent that held a disk attached it again with `keep_on_failure`, got 200, and lost the disk when the job failed.

## Cause

A repeat by the holder applied only the time to live.

## Fix

It is a `conflict`, like any other setting that differs.

## Test

`TestAJobCannotAskLateToKeepItsDiskOnFailure`, and the model.

## Cost

Such an agent must ask at its first attach, or use `fresh`, or `detach` with `keep`.

## Tried or weighed, and dropped

Applying it would have to turn an unsynced disk into a synced one under a running guest.
