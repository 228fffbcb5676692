# N1547: an old farm's backup calls a live image removed

## Who found it

A model tester, working on the log.

## How it showed

After a rebuild, one origin on the old farm's backup made `export` and standalone runs exit 1 for a live image.

## Cause

An origin gave "removed" from any catalogue, and one such answer is final.

## Fix

It does so only once it has woken, or to a host of its own farm and history. Otherwise it asks the others, or says to try later. A reader's hold follows the same rule.

## Cost

With no origin awake, `export` of a removed image exits 75 and not 1.

## Test

`TestAnOriginThatHasYetToWakeCallsNoImageRemoved` and `fixed/n1547-old-farms-backup-calls-live-image-removed.sh`.
