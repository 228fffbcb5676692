# N2800: a copy that is written back over its store undoes a revocation

## Who found it

A model, testing [copied logs](../copied-logs.md). It asked what a store holds besides the log.

## How it showed

A store was copied, a key was revoked, and the copy was written back with `cp -a copy/. store`. The origin started as if nothing had happened, and the
revoked key exported an image.

## Cause

A restore in place keeps the stamp, so only the birth of `log.json` shows it. Revocations are in `keys.json`. If the log had no entry between the copy and the
restore, its file was still the one that the copy described.

## Fix

A member saves its log again whenever it has saved a new revocation. Recording a birth in `keys.json` too would have missed a copy that has no such file.

## What stays

At first `revoke` did not wait for that save. That became [N2950](N2950-revocation-confirmed-before-log-is-saved.md).

## Test

`keys/revocation-outlasts-restore-in-place`.
