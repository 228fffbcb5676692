# N205: a restarted host placed the newest images, and not those that it uses

## Who found it

A model tester, working on the core.

## How it showed

After a rollback to rc1 and a restart, the host placed rc2 to rc5.

## Cause

The first list of images was gone through in the order of publishing.

## Fix

It is gone through in the order of use.

## Test

`TestARestartedHostPlacesTheImagesThatItUsedLast`. It fails without the fix.

## Cost

Nothing.
