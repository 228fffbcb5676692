# N1182: a restart had a job told that it had lost the disk that it had given up

## Who found it

The model that fixed [N833](N833-own-discard-is-trouble.md), as a limit of that fix.

## How it showed

A job's disk was kept and discarded, and the node restarted before `run` looked again. The node no longer knew that the job had given it up.

## Cause

The list of such disks was only in memory.

## Fix

It is in `detached.json`, which each `detach` already saves.

## Test

`TestThatAJobGaveUpItsDiskOutlastsARestart`.

## Cost

That file grows by up to 11 KB. As before, `detach` waits only a second for it.
