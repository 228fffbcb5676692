# X50: a job passes if its guest's starter is asleep at its end

## Who found it

The [tester of disks, jobs and flags](../testing/disks-jobs-and-flags.md). [A job's verdict](../job-verdicts.md) names it as a cost.

## How it showed

A script read its disk, left `(sleep 0.5; qemu ...) &` behind, and exited with 0. `run` ended the subshell after 0.1 s and exited with 0.

## Cause

A leftover that sleeps, and has no connection to the disk, looks the same whether it is a watchdog or will start a guest.

## Fix

None. Failing every job with a leftover would fail those with a watchdog or an agent. A longer wait only moves the limit, and every such job pays for it.

## Test

`test/system/jobs/fails-with-late-guest.sh`.

## Why no rule is right

Take `(sleep 600; qemu ...) &` and `(sleep 600; kill $guest) &`. For ten minutes both make the same system calls, and they differ
only in a script's text that has not run. `run` must answer before then, so it gives both one verdict. Passing both is this bug, and
failing both is [X122](X122-watchdog-fails-idle-job.md). It fails them if no guest has used the disk, where a late guest is the
likelier, and passes them otherwise.

## Tried and dropped: waking the starter

A build of `run` killed each `sleep` among the quiet leftovers, and watched on, so that the rest of the script would show its intent.
Each job below first read its disk.

| Leftover | Result |
|---|---|
| `(sleep 600; guest) &` | Fails, as it should |
| `(sleep 600 && guest) &`, the first under `set -e`, or with Python's sleep | Each still passes |
| `(sleep 600; touch TIMEOUT; kill $$) &` | The watchdog of a sound job fires: it leaves `TIMEOUT`, and signals a PID that has been freed |

So it caught one of four broken jobs, and did harm to a sound one. The only way to learn what a script will do is to let it do that.
