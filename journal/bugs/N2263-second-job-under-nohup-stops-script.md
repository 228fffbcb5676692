# N2263: a second job's question stops a script under `nohup`

## Who found it

A model tester, who tried to break [the later fixes of jobs](../testing/later-fixes-of-jobs.md).

## How it showed

A script under `nohup` ran two jobs at once. When the second asked on the terminal after the first had, the whole script stopped until `fg`.
It works in 0.5.0.

## Cause

The first job still had the terminal from the fix of [N1804](N1804-job-under-nohup-loses-its-terminal.md), so the second concluded that the script was in the background.

## Fix

A job also takes the terminal from a group whose leader is the child of a process in `run`'s own group. The first takes it back if it asks again.

## Test

`test/known/fixed/n1804-*.sh`, whose new case fails without the fix.

## Cost

None.

## Weighed and dropped

Waiting for the first job's end would hold the second up for hours, with nothing on the screen.
