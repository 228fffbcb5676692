# X24: a stalled publish starves `gc` (open)

## Who found it

The project's own documents admitted it.

## How it showed

`gc` waits while any publish runs, and exits 75 after 10 minutes. `warm --farm --wait` has no time limit.

## Cause

A publish holds the store's lease until it ends. Busy guests hold up warming for as long as they are busy.

## Fix

Not fixed. Taking the lease from a stalled publish is unsafe: it could bind a name and then find its pieces gone. No fix was tried for either wait.

## Test

`x24-stalled-publish-starves-gc.sh` shows the first wait. The second has no script.

## Cost

Space is freed late. Nothing is lost.
