# N890: a node that died during a resume left the disk to the clean-up

## Who found it

A model developer, from a tester's lead. 352526e has it too.

## How it showed

`attach --resume` of a kept disk exits 75 if the node dies after saving the record. The job's clean-up then deletes the disk with a plain
`detach`. It was shown in a Go test only.

## Cause

The resume had taken effect, and nothing said whether its caller had heard so.

## Fix

A plain `detach` keeps a disk again if an earlier run of the node resumed it, no client has used it since, and nobody has attached it in
this run.

## Test

`TestANodeThatDiesDuringAResumeLeavesTheDiskSafeFromACleanUp`, and the model of `TestADisksLifeFollowsTheModel`, which has the new rule.

## Cost

A disk whose resume did succeed, but which was not used before a restart, needs `detach --discard` or its time to live. A caller that gives up
is [N1120](N1120-given-up-resume-unkeeps-disk.md).

## Tried or weighed, and dropped

A second save that confirms the resume only moves the moment, since the node can die between that and its answer.
