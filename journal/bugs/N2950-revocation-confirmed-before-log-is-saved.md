# N2950: a revocation was confirmed before the log was saved again

## Who found it

It was what stayed of [N2800](N2800-copy-written-back-after-revocation.md). A model tester showed it on the virtual clock. No release had that fix.

## How it showed

With the log's save held up or failing, `revoke` succeeded, and `log.json` was still the file that an earlier copy described. After a kill, that copy
could have been written over the store unnoticed. On a disk that cannot save the log, the gap lasted for as long as the fault.

## Fix

A member says that it has saved a revocation only once it has saved `keys.json`, and then the log. It refuses the key at once, as before.

Saving the log first looks simpler, and is wrong. A copy that is made between the two saves would have the new log and the old keys.

## Cost

`revoke` waits for one more save. A member that cannot save its log is listed as not confirmed.

## What stays

A member that is killed between the two saves, and started again, counts the revocation as saved from its start. Its log becomes a new file
with its first entry, which needs a majority. This was only read.

## Test

`TestARevocationIsConfirmedOnlyOnceTheLogIsSavedAgain`.
