# N1741: `drain --wait` returns while a job commits

## Who found it

A model tester, working on the operator's tools.

## How it showed

The host was called drained while a job still uploaded its disk.

## Cause

No kept disk counted.

## Fix

One counts while [its job holds it](N1501-commit-publishes-next-disk.md).

## Test

`test/known/fixed/n1741-*.sh`.

## Cost

None.
