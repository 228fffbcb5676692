# N810: a killed rm arrived late, and removed an image that had been tagged since

## Who found it

A model tester, working on origins. 352526e has it too.

## How it showed

The network held up the order of `rm`, which was killed. The image got a tag and lost it again, and then the order arrived.

## Cause

[Only the orders of `tag`](N626-late-order-undoes-later-tag.md) were dated.

## Fix

`rm` and `gc --keep-last` first ask for the origin's count of changes, and send it with the order. The origin refuses the order if a tag
that has had one of its images has moved since. A command that still lives asks again.

## Test

`TestACancelledRemovalThatArrivesLateSparesWhatWasTaggedSince`.

## Cost

One more round trip. A command of the third release still has the bug.

## Tried or weighed, and dropped

A repeated `publish` of the name changes nothing in the catalogue, and so does not stop a late removal. It was confirmed only until it is
removed.
