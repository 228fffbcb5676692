# X194: after the upgrade, `gc` removes the images of a disputed tag

## Who found it

An earlier lead, which a model tester of the operator's tools reproduced.

## How it showed

- The upgrade from 0.4.0 deleted a tag that two origins had moved apart. The next `gc --keep-last` removed both of its images.
- The upgrade's last step, and the runbook, waited for `images --check`, which never passes on a lone origin.

## Cause

A deleted tag kept nothing, whoever had deleted it. The check asks whether an origin's disk may be lost, and a lone one's may not.

## Fix

A tag that the founding deleted keeps its last images, until an operator moves or deletes it. The check is right, so the manual now says
what to do on a lone origin.

## Cost

None.

## Test

`TestRetentionKeepsTheImagesOfATagThatTheUpgradeDeleted` and `test/known/fixed/x194-*.sh`.
