# N246: a rotation left the old keys working

## Who found it

A model tester, working on the operator part.

## How it showed

Root's key file was renamed over the daemon's. The daemon could not read it, logged one line and kept its old key through all three
steps.

## Cause

The runbook left out the file's owner, and nothing but the log showed the failure.

## Fix

An unusable key file is a problem of the origin or host, in `farm` and `status`, until it is mended. The runbook sets the owner, and
looks at `farm` after each step.

## Test

`TestAnOriginShowsThatItCannotUseItsNewKey`.

## Cost

None.

## Tried

Dropping the old key at once would cut off a whole farm over one wrong file mode.
