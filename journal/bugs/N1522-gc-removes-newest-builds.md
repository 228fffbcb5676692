# N1522: `gc --keep-last` keeps old builds and removes the newest

## Who found it

A model tester of the operator's tools.

## How it showed

After a lone log's recovery, the return of a forgotten origin, or an upgrade of origins that had each taken publishes alone, the newest
builds were removed.

## Cause

The order of binding was taken for age, also where the log had only adopted a store's record.

## Fix

The log marks each image whose publish it has not seen, with a number. Such an image counts as newer than another only if the log's order,
that number and the dates all agree. At a founding the number is the store's, or the lowest that 0.4.0 had noted. For a later adoption it is
the log's own, so the date decides, unless that is still to come by the adopting origin's clock.
The upgrade marks all images of a 0.5.0 log, which may have adopted any of them.

## Cost

Images whose order is in doubt stay until enough ordinary publishes follow. A wrong date that has already passed at the adoption cannot be told
from a true one.

## Tried

- Using the store's number for later adoptions too failed `TestAReleaseIntoAnEmptyStoreIsTheNewest`: a release into a replaced origin's
  store has the number 1.
- Never counting adopted images needs no clock, but a farm that only uses `publish --store` would keep everything.

## Test

`TestOldImagesThatAreBoundAnewPushOutNoNewerOnes` and `test/known/fixed/n1522-*.sh`.
`TestAnAdoptedImageWithADateInTheFuturePushesOutNoRelease` failed without the rule on dates that are still to come.
