# X179: can a node's key read an unfinished commit in a store from before the log?

## Who found it

A model that read the code, as a lead.

## What was tried

Eight commits were killed under bd3661c, which has no log, and each left a record marked `unfinished`. With a node's key, `export` and
`images` were then run at three points of an upgrade: with one new origin alone, beside an old one, and with both new.

## What was seen

No command got a name's digest, and none was listed. Each place in which an origin answers from a store's record checks that mark.
A piece can be asked for only by its hash, so the lead is not a bug.
