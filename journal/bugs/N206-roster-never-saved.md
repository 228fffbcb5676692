# N206: a roster that could not be saved was never tried again

## Who found it

A model tester, working on the core part.

## How it showed

A host's disk was full while its peers joined. Much later it restarted with the origin down, knew no peer, and reads failed.

## Cause

A hint counted as saved before the write.

## Fix

A failed write is tried again every 2 s, and at the end.

## Test

`TestAHintThatCouldNotBeSavedIsSavedLater`.

## Cost

None.
