# N954: a host that went down during a resume left the disk to the clean-up

## Who found it

A model tester, who was given the fixes of hosts to break. It was a gap in N890's fix.

## How it showed

A kept disk with a `--ttl` was resumed, and the host went down. A plain `detach` then deleted it, though nobody had used it.

## Cause

The node started the time to live again by noting a use, and N890's rule took that for a client's.

## Fix

It dates the disk's record instead.

## Test

`TestAHostThatGoesDownDuringAResumeLeavesTheDiskSafeFromACleanUp`.

## Cost

One save for each disk with a time to live, at the start after a power loss.
