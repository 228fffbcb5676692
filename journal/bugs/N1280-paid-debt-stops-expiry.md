# N1280: a marker that had once been owed stopped every disk's expiry after a kill

## Who found it

A model tester, who was given the last part of [N666](N666-lost-marker-expires-live-disk.md)'s fix to break. It came from that, and was never released.

## How it showed

One disk's folder took no change for a moment, or the node had no descriptors for 20 s. After any later kill, every disk that no job held
needed `detach --force`, and none expired.

## Cause

The file `refuge` had the worst debt of the whole run.

## Fix

It has the worst that any disk has now.

## Test

`TestADebtThatWasPaidHasNoReaderPresumed`.

## Cost

One more write of a byte when the last debt is paid.
