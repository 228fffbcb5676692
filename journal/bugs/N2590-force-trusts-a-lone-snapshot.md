# N2590: forget --force trusts a snapshot from when the origin was alone

## Who found it

[A model tester](../testing/forced-survivors-and-changed-tests.md), trying [N2571's fix](N2571-force-trusts-an-emptied-member.md). The bug is older than that fix.

## How it showed

A pair rolled a tag back, and stopped. One origin returned on a snapshot from when it was alone, with its peer listed, and that peer was forgotten by force.
The origin confirmed the earlier image, and asked for no `--lost-history`. On a snapshot from after the pair had formed, it refuses.

If the peer returns, so does the rollback. If the survivor has made a change by then, the farm stops, and names the change that it has set aside.

## Cause

`Member.found` asks `mayHaveBeenOutvoted` only of a log with several seats. A lone log has no seat for the peer, so nobody in it can have outvoted the origin.

## Fix

`mayHaveBeenOutvoted` answers for a lone log too. If the origin has not woken since it started, it has been waiting for a peer, and its log may be
from before that peer joined. Force then counts history as lost, as it does for any other restarted survivor.

## Test

`fixed/n2590-force-trusts-a-lone-snapshot.sh` showed the bug in seven runs of seven before the fix.
`TestABackupFromWhileAPeerWasForgottenWaitsForThatPeer` forced a restarted survivor and wanted it ready at once, which is this bug.
It now requires the loss there, and none before the restart.

## Cost

A survivor that restarts with the forgotten peer still listed (X135), and is forced again, needs `forget --lost-history`. So does a lone origin whose listed peer never came. Taking the peer out of `peers` needs nothing.

## Tried and dropped

Nothing.
