# N1660: the page does not say whether changes and tags work

## Who found it

A model tester that watched the live page in a browser during faults.

## How it showed

With members down, it showed the same dial errors whatever still worked. A stopped witness had no row, was called an origin, and turned both origins
red.

## Cause

It had only the errors of calls to other members, and a witness's were listed as the origin's own.

## Fix

Every 2 s, each member reads the log as a tag's lookup does, and then has a majority confirm a read. The page and `farm` give the best result of any
origin. Witnesses have their own rows. Their problems stay in the origin's `problems`, since the alerts hang on those.

## Cost

One round of the log's heartbeats for each member every 2 s, and no write. The verdict can be about 7 s old.

## Test

`TestThePageSaysWhatWorksWhileMembersAreAway`, in a browser, and `test/known/fixed/n1664-*.sh`.
