# N89: a log's reader took daemons and jobs with it

## Who found it

A model tester, working on the jobs part.

## How it showed

When the reader of standard error ended, node, origin and `run` died of SIGPIPE at their next line.

## Cause

Go ends a process at a write to a closed descriptor 1 or 2, unless SIGPIPE is caught.

## Fix

Every command catches it. A caught signal goes back to its default in a job, whereas an ignored one would be inherited.

## Test

`TestALogsReaderMayStallOrEnd/ends`, which fails on 352526e, and `TestAJobKeepsTheUsualAnswerToAClosedPipe`.

## Cost

Nothing.
