# N1549: origins that cannot reach each other pass every check

## Who found it

A model tester, working on the operator's tools.

## How it showed

While the witness led, two origins that were cut apart showed no problem, and `images --check` passed. A replaced origin then stayed empty.

## Cause

The log needs no link between two followers, and nothing else tried it.

## Fix

An origin has a problem while it cannot reach another that keeps its vote. For the check, each origin calls every other.

## Cost

For the 5 s until a dead origin loses its vote, the other shows this problem too.

## Test

`fixed/n1549-origins-cut-apart-pass-every-check.sh`.
