# N1542: a backup passes without the removed image under a disk

## Who found it

A model tester, of the operator's tools.

## How it showed

`backup` of an origin that was catching up said "checked", and `verify` of that backup exited 1.

## Cause

The two commands each had a list of what a store must hold. That of `backup` had only the removed images of which the store had a record.

## Fix

Both use `Folder.Inspect`. It needs every live image, every removed one that `gc` would keep, and every digest on which a disk stands.

## Cost

Both commands fail while a removed image that `gc` still spares is lost on every origin. Detaching its disks and running
`gc` ends that.

## A lead from reading

`verify` takes one origin's not listing a removed image as proof that the farm has released it (`Releases`), and ignores that origin's doubt.
So an origin that is cut off could let `verify` pass a damaged image that a new host's disk needs. `backup` does not use that rule. A model that reviewed the change saw this, and nobody has reproduced it.

## Test

`test/system/backup/fails-without-a-disks-image.sh`.

## A false alarm that the fix brought

The history check found it (seed 254287677). `verify` of a stopped origin that had just been given an empty disk exited 75, since no origin
supplied two removed images.

The check goes by the store's own log, which stands still once its origin stops. A `gc` needs each origin only for its roll and its
rehearsal, so it can still free an image on the other origin after that. `verify` then wanted an image that nothing needs and nobody has.
That run kept no timeline, so its `gc` is inferred. The test below gets the same error from such a log.

Now `verify` asks the origins about a removed image that it cannot repair. It passes only if the name is removed, no origin keeps the
digest, and one that answers is of the same farm and not behind the store's log. That costs two requests for each such image. Leaving out the
removed images that have no record would have brought the first bug back. The checker's rule is unchanged.

`TestVerifyOwesARemovedImageOnlyWhileTheFarmKeepsIt` fails without this. It also wants a failure while the farm keeps the image, or cannot be asked.

One lead comes from reading alone. A removed image that only one origin has, and that `gc` would free at once, does not hold up
`images --check`. If that origin is replaced before any `gc`, its restart puts the image under the grace, and the cost above applies.
