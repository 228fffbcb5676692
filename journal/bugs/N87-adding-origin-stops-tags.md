# N87: the steps to add an origin stopped every attach of a tag

## Who found it

A model tester, working on the operator part.

## How it showed

The first step restarted each origin with a peer that was not running yet, so each refused tags.

## Cause

The runbook's order. The refusal is right, since a restarted origin cannot know what a silent member has.

## Fix

The new origin starts first.

## Test

`TestTagsAreAttachedWhileAnOriginIsAdded` follows the runbook's order.

## Cost

None.
