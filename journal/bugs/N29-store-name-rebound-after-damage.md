# N29: a name from publish --store went with its record

## Who found it

A model tester, working on the origins part.

## How it showed

After damage to the record and a restart, the name was not found, and a publish gave it other bytes.

## Cause

`Look` took names into memory only, and `Restore` replaces a damaged record with any digest.

## Fix

`Look` saves the names that it finds, and `Mend` repeats a write that failed. If the record was damaged before any origin saw it,
the name is refused to every publish, and `rm` takes it.

## Test

`TestANameOutlastsItsRecord`.

## Cost

One write of the catalogue for each such name. A record that no origin ever read can no longer be repaired by publishing again.

## Tried or weighed, and dropped

Failing the look when the write fails would stop an origin on a full or read-only disk from serving.
