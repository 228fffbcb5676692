# N67: a result that could not be printed exited 0

## Who found it

A model tester, working on the jobs part.

## How it showed

With standard output on a full disk, `attach`, `detach --keep`, `commit` and `publish` printed nothing and succeeded.

## Cause

`env.print` dropped the errors of text output.

## Fix

All output passes through one buffered writer, whose error fails the command with exit code 1, and says that it has had its
effect. A closed pipe still gives 141 and no message. `commit` [checks its output first](N880-commit-cut-off-at-last-step.md)
instead, since it must not fail once it has shared the disk.

## Test

`TestAResultThatIsLostFailsItsCommand`. It fails on 352526e.

## Cost

Nothing.
