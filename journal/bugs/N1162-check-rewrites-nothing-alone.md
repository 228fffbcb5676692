# N1162: images --check did not rewrite a damaged catalogue while the other origin was dead

## Who found it

A model tester, working on the operator's tools, at 7483bd7.

## How it showed

`verify` found `catalog.json` damaged, and advised `images --check` before a restart. The other origin was dead, the check wrote nothing,
and the restart lost every tag.

## Cause

The origin wrote its files only after every member had answered.

## Fix

It writes them in any case. The check still fails.

## Test

`TestAnOriginRewritesItsCatalogueWhileAnotherIsDead`.

## Cost

Two small writes in a check that fails.
