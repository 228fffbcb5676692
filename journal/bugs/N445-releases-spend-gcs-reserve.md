# N445: releases spent the reserve that `gc` needs

## Who found it

A model tester, working on the operator part.

## How it showed

Another program kept one origin's disk full. Each release with `--min-origins 1` took a file of its reserve, and then `rm` and `gc` failed
for the whole farm.

## Cause

Every change to the catalogue was saved with the whole reserve.

## Fix

Only `rm`, `gc`, `forget` and `untag` may spend it. Their exchanges say so, since the full origin must first take the changes that it has
missed. All others share the four loose files.

## Test

`TestOnlyACommandThatMakesRoomSpendsAnotherOriginsReserve`.

## Cost

On a disk that something keeps filling, a tag can be moved only a few times before `gc` has run, or with `--min-origins`.
