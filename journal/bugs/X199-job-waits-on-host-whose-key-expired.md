# X199: a job waits on a host whose key has expired

## Who found it

A model tester, as a lead.

## How it showed

With one origin down or expired, a job on such a host waited for its first read, where with both up it exits 75. `run --commit` with an
expired key ran the whole job before it failed.

## Cause

One origin's silence made the whole lookup worth retrying, so the host went by its memory, although the other origin had refused its key.

## Fix

A host's lookup fails at once while any origin's last answer to its check-in was that the host's key has ended. `run --commit` exits 2
before the job if its key has expired. `--commit-on-failure` does not, since a job that passes needs no key.

## Cost

Such a host starts no job even from its cache, as was already so with both origins up.

## Tried

The first fix failed every dial of a key that had ended. That also stopped jobs on cached images while every origin was away, as when all
keys expire together, so it was taken back.

## Test

`test/system/keys/job-exits-75-on-expired-host.sh` and `TestAKeyWarnsAndThenExpires`.
