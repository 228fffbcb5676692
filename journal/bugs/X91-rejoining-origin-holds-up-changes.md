# X91: an origin that has yet to rejoin holds up changes

## Who found it

[A soak on overloaded cores](../unsteady-tests.md), run by a model.

## How it showed

While an origin on an old or empty disk answered but had not entered the log, changes exited 75. So did a publish with `--min-origins 1` whose origin failed just after it had begun.

## Cause

`Quorum.checkMembers` took the first for a stranger that might begin a second farm. `Upload.Image` asked only the origin that had answered first.

## Fix

An origin says when it is waking. It can make no change then, so a command that does not need every origin goes on if the majority lists its address. An upload now asks each origin in turn.

That second fix is 557ac937's, which was taken out because its test hung. The test was wrong: it stopped the second origin before the first had woken, which leaves no majority ([X134](X134-tags-stop-though-an-origin-is-up.md)). With a wait in between it passes.

## Test

`fixed/x91-rejoining-origin-holds-up-changes.sh` and `TestAnUploadLooksUpANameThoughEitherOriginHasJustFailed`.
