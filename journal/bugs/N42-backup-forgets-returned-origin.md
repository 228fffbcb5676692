# N42: a backup did without an origin that had come back

## Who found it

A model tester, working on the operator part.

## How it showed

An origin was restored from a backup that had its peer as forgotten. With that peer down, it gave a tag's old image with no warning,
and bound a used name again.

## Cause

A forgotten peer was never waited for, on the word of a disk that might be old.

## Fix

While `--peers` lists an address, it counts as forgotten only if `forget` was run since the start, or if another origin passes on such
a word from its memory (`Replica.retired`).

`forget` also took any failed call, such as one with a wrong key, for a stopped origin. It now needs silence.

## Test

`TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer`, `TestOriginsThatRestartInTurnRememberThatAThirdIsForgotten` and
`TestAnOriginThatAnswersWithAnotherKeyIsNotForgotten`.

## Cost

An origin that restarts alone with a retired origin still in `--peers` refuses tags and changes, until `forget` is repeated or the list
is mended.

## Tried

Heeding the hosts' count of removals says nothing if only a tag has moved, and nothing in a farm whose hosts are down.
