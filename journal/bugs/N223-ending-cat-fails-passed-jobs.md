# N223: `killall cat` failed jobs that had passed

## Who found it

A model tester, working on the clients part.

## How it showed

A job's 0 became 143, although neither `run` nor its command had had a signal.

## Cause

A signal to the witness, a `cat`, counted as one to the job.

## Fix

The `cat`'s word [no longer counts alone](N100-signal-to-children-swallows-cancel.md), and never toward the exit code.

## Test

`TestASignalToTheRunnersChildrenNeitherHidesNorMakesACancel`.

## Cost

See N100.
