# N69: a release got a commit as its parent

## Who found it

A model tester, working on the disks part.

## How it showed

A commit's bytes were published again as a release, whose parent became an earlier, untagged commit.

## Cause

`Closest` gave a twin's parent before it passed over commits.

## Fix

It passes over commits first. It also passes over images whose parent has these bytes, so that parents still form no loop.

## Test

`TestAReleaseWithACommitsBytesGetsAReleaseAsItsParent`. It fails on 352526e.

## Cost

Nothing.
