# N646: an origin that missed an undo called a dead host `drained` for good

## Who found it

A model tester, working on the hosts part. 352526e has it too.

## How it showed

A host was put back while one origin was down, and then died. That origin never missed it, so the alert, which takes the least count,
never fired.

## Cause

[N466](N466-drained-host-missing-on-new-disk.md) read the host's statement once, only for a host that was not listed, and only to set a
drain.

## Fix

For a host that is down, an origin follows each change in the statement, from whichever origin it comes. It follows only changes, since
an older host never states a drain. It does so [for each ID](N722-reinstalled-host-keeps-stale-drain.md).

## Test

`TestAnOriginThatMissedTheEndOfADrainMissesTheHost` and `TestAHostThatIsDownFollowsTheChangesOfItsStatement`.

## Cost

An optional field in `racks.json`.
