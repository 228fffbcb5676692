# N828: `farm` missed a failed job that only the other origin knew

## Who found it

A model tester, working on the commands of a host. 352526e has it too.

## How it showed

A job got I/O errors and its host died while one origin was down. After both had restarted, `farm` listed no trouble, and `farm --vm`
knew no such VM.

## Cause

The merged view took those lists from one origin. N472 had mended only `vms --all`.

## Fix

It adds the other origins' VMs that have ended or whose host is missing: all that `--vm` names, and those with I/O errors to the list
of trouble.

## Test

`TestAFailedJobThatOnlyAnotherOriginHeardOfIsShown` fails without it, and the tester's script passes.

## Cost

None. The live page still shows what its own origin has heard.

## Tried or weighed, and dropped

Adding every VM that the other origin lists would show a healthy guest as stranded whenever its host is cut off from that origin.
