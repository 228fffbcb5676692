# N649: `run` did not notice a node that was back within 50 ms

## Who found it

A model tester, working on the hosts part.

## How it showed

The node was killed and started again at once. Six or seven of eight jobs whose clients did not reconnect ended with `"trouble": []`.
The packaged unit waits 200 ms, so it took another supervisor.

## Cause

[N475](N475-cut-off-client-fails-job-later.md) noticed a restart only by a dial that failed.

## Fix

`run` also looks at the date of the control socket, which each run of the node makes anew: every second, and when the job has failed.

## Test

`TestARestartTooQuickForAFailedDialIsNoticed`.

## Cost

One `stat` a second for each job. A control socket that was deleted and made again counts as a restart, for a job that fails with no
client connected since.

## What was weighed

The peer's PID is 0 from another container, and the node's start time comes only with the status of every disk.
