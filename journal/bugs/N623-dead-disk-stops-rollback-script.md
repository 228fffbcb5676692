# N623: an origin's dead file system stopped the runbook's rollback

## Who found it

A model tester, working on origins.

## How it showed

One origin's file system had shut down while its process ran. `tags` and `images` exited 1 and not 75, so the script never reached its `tag`.

## Cause

An origin that could not list its store gave that as a final error.

## Fix

It is a passing one, as if the origin were down.

## Test

`test/known/fixed/n623-*.sh`. It fails without the fix.

## Cost

Nothing.
