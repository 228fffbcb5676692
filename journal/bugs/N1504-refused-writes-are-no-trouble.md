# N1504: refused writes are no trouble

## Who found it

A model tester, working on the jobs part.

## How it showed

A job's script wrote to a further disk while its guest had the first one open. The guest's writes got EPERM, and `run --commit`
published the image without them.

## Cause

The device refused such a write before the meter saw it.

## Fix

The device reports the refusal, and it is the trouble `failed_writes`. It is not among the host's failed writes, since the host is
sound.

## Test

`test/known/fixed/n1504-*.sh`.

## Cost

None.

## Tried or weighed, and dropped

Counting every failure of `Pass.Claim` would be wrong: a writer also calls that for a departed reader, only to ask whether it must
wait for it.
