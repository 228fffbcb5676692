# N51: the same `publish --parent` failed once the parent was removed

## Who found it

A model tester, working on the origins part.

## How it showed

It exited 1 and repaired nothing.

## Cause

The parent was looked up before the name, though a repeat never uses it.

## Fix

A name that is bound needs no parent.

## Test

`TestARepeatNeedsNoParent`.

## Cost

Nothing.
