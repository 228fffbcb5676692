# N253: the vhost-user form was empty on an older node

## Who found it

A model tester, working on the operator part.

## How it showed

Against a node of efbb8a3, `attach --format vhost-user` printed an empty line and exited 0, and `run` gave QEMU an empty path.

## Cause

That node has no such socket, and its reply lacks the field.

## Fix

Both commands first make a call that such a node does not know, and exit 75 before they change anything. `run` does so for every
job, since a script may read the path from its environment, and that node cannot hear that a job has passed either.

## Test

`TestANodeOfTheSecondReleaseGetsNoJobAndGivesNoEmptyForm`.

## Cost

One more call at a job's start. A node of efbb8a3 takes no job from the new `run` until it has restarted.
