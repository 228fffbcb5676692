# X105: commands take a revoked origin's word

## Who found it

It was known from the manual and the journal, and a model reproduced it.

## How it showed

`export` took a tag from an origin with a revoked key, although the other origin answered and knew of the revocation. A host that had left
accepted revoked keys.

## Cause

Only commands that change the farm asked for revocations, and an origin gave only those of keys that it had seen a member use. A host that
has left does not check in.

## Fix

A lookup by anything but a host, and each command that lists the farm, first asks every origin for its revocations. `revoke` disregards
members with keys that were revoked earlier. An origin also gives the revocations of labels that it has never seen. A host that has left
goes on asking for them.

A command or a host that reaches no sound origin cannot know better. That is a limit, which the manual states.

## Cost

One more round trip for `export`, a standalone run, `warm --farm` and the listing commands. While an origin hangs they take a second longer,
and up to 3 s if all do.

## Test

`test/system/keys/export-distrusts-revoked-origin.sh`, `TestCommandsLearnOfARevokedOriginFromOneThatNeverMetIt` and
`TestAHostThatHasLeftStillHearsOfRevocations`.
