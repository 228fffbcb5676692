# N2140: a refused `commit --store` shares the disk

## Who found it

A model tester, working on the core.

## How it showed

The farm gave a name away while one origin was paused. `commit --store` of that name, into that origin's store, exited 1. Every
key could then read the guest's writes as `NAME.conflict-DIGEST`. A refused `publish --store` left an image in the same way.

## Cause

The origin treated every conflicting record as a joining store's only copy, even one whose command was still waiting for the
verdict.

## Fix

The command deletes the record that it has written before it exits 1. The origin sets no record aside while a running publisher's
keep file lists its digest. If the name had these bytes and has been removed, the command exits 75, since it may have bound them.

## Test

`test/known/fixed/n2140-*.sh`, which was seen to fail without the fix.

## Cost

`publish --store` writes 33 more bytes, with no sync. While such a command is paused, its origin cannot record the farm's image of
that name.

## Tried and dropped

Exiting 75 was weighed, but the repeat would exit 1 with the writes still shared. Waiting for the store's pin would also wait for
every copy between origins.
