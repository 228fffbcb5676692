# X20: a job's process that became another user can outlive `run`

## Who found it

It was already known, from [job-processes.md](../job-processes.md) and [sources.md](../sources.md).

## How it shows

Without root or a delegated cgroup, a process that a job started through `sudo` is not ended with the job. Apart from that, an
archive with a forged partition table can cost `publish` minutes.

## Why it breaks no promise

The kernel lets no user signal another's process, so nothing in `run` can do it. `run` names the process that it could not end,
and `docs/hosts.md` states the condition beside the promise. Unpacking stays within the bound that `docs/publishing.md` gives, and
`--size` narrows it.

## Test

`test/system/jobs/process-of-another-user-ends-with-run.sh` is expected to fail.
