# N2590: forget --force trusts a snapshot from when the origin was alone (open)

## Who found it

[A model tester](../testing/forced-survivors-and-changed-tests.md), trying [N2571's fix](N2571-force-trusts-an-emptied-member.md). The bug is older than that fix.

## How it showed

A pair rolled a tag back, and stopped. One origin returned on a snapshot from when it was alone, with its peer listed, and that peer was forgotten by force.
The origin confirmed the earlier image, and asked for no `--lost-history`. On a snapshot from after the pair had formed, it refuses.

If the peer returns, so does the rollback. If the survivor has made a change by then, the farm stops, and names the change that it has set aside.

## Cause

`Member.found` asks `mayHaveBeenOutvoted` only of a log with several seats. A lone log has no seat for the peer, so nobody in it can have outvoted the origin.

## Fix

None was built, since it was found minutes before the work ended. A forced founding could count history as lost if the origin has not woken since it started, and awaits a listed peer.
That would also ask for `--lost-history` after the way out of X135, and `TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer` would have to accept the loss.

## Test

`n2590-force-trusts-a-lone-snapshot.sh` showed it in seven runs of seven. With `CONTROL=1` it passed in three of three.
