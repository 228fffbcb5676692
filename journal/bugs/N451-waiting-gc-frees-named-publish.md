# N451: a waiting `gc` freed the pieces of a publish that had its name

## Who found it

A model tester, working on the operator's tools.

## How it showed

A publish reused a removed image's pieces while `gc` waited for it. It was killed after its name was bound, and `gc` freed those
pieces. The origins could not finish it, and `images --check` failed until someone repeated it.

## Cause

`gc` listed the names that have no record before it waited for the store's lock. Also, a killed publisher's lease ended while its
origin was still writing the name.

## Fix

`Collect` asks for that list once it has the lock, and an origin keeps `gc` away while it binds a name.

## Test

`TestGCKeepsANameThatWasBoundWhileItWaited` fails without the first half, and `TestGCKeepsAnImageWhoseNameIsBeingBound` without the second.
The tester's script lost the pieces with only the first half. With both, the origins finished all of its 32 killed publishes.

## Cost

One more lock for each publish.
