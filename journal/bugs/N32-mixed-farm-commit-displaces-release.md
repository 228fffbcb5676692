# N32: beside an older origin, a commit became a release

## Who found it

A model tester, working on the operator part.

## How it showed

An efbb8a3 origin passed a commit's record back without `commit`, and `gc --keep-last` removed a real release for it.

## Cause

The lack of that field was how a tag's promotion was recorded.

## Fix

`commit` wins a merge, unless the name is `promoted`. That is set by a tag's move, and worked out from the moves that older origins
made. A commit is also refused while an older origin answers.

## Test

`TestACommitStaysOneWhenAnOlderOriginPassesItOn` and `TestAnOlderOriginsTagStillMakesARelease`.

## Cost

`commit` exits 75 between the upgrades of the first and the last origin.

## Tried or weighed, and dropped

Ignoring older origins' word fails once such an origin is upgraded, and speaks from its old file.
