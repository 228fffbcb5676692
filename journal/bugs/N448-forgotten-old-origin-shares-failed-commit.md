# N448: a forgotten origin of the third release finished a failed commit

## Who found it

A model tester, working on the operator part.

## How it showed

Origin B was down with the third release, and was forgotten. A commit was killed. When B came back, any host could attach the image.

## Cause

[N372](N372-returning-old-origin-shares-failed-commit.md)'s fix looked only at members. B was sent the name, dropped `unfinished`, and
echoed it.

## Fix

An unfinished name goes only to an origin that has shown that it keeps the rules. One that lacks the name does not copy the image either.

## Test

`TestAnOriginWithOlderRulesHearsOfACommitOnlyOnceItIsFinished`.

## Cost

One more exchange at a first meeting, if a commit is unfinished.
