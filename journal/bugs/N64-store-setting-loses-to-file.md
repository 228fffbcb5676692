# N64: a setting for a private store lost to one for the farm

## Who found it

A model tester, working on the jobs part.

## How it showed

With `to` in the config file, `SWARMBOOT_STORE` and `store` under `[publish]` were ignored, and the image went to the farm.

## Cause

`--store` beat `--to` only when typed, by a rule of its own.

## Fix

The two are opposites like `--resume` and `--fresh`, so the stronger source wins. Both from one source are refused. The special
rule is gone.

## Test

`TestTheStrongerSourceChoosesBetweenAStoreAndTheFarm`. It fails on 352526e.

## Cost

A config file with both `store` and `to` at its top no longer publishes, until `store` moves under `[origin]`, where the packaged
file has it.
