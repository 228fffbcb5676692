# N212: a host asked without end for an image that `gc` had freed

## Who found it

A model tester, working on the core.

## How it showed

A node restarted under a VM whose image had been removed, and went on placing it after the VM had gone.

## Cause

Placing stopped only when an image left the list, and this one had left before the restart.

## Fix

The first list after a start, even an empty one, drops whatever is being placed and is not on it.

## Test

`TestARestartedHostDoesNotPlaceARemovedImage`. It fails without the fix.

## Cost

Nothing.

## What was tried or weighed

The first fix missed a farm whose only image was the removed one, since an empty list was never passed on. The tester's script
showed that.
