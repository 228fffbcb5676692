# N1540: a disk from before a restore wipes or wedges the farm

## Who found it

A model tester, working on the log.

## How it showed

A farm was restored and accepted the loss. One origin then returned on its disk from before. The others threw their logs away, or all three refused every tag and change.

## Cause

A restore began no new history, so members compared two histories by Raft's terms. The dead one had seen more restarts.

## Fix

Members choose by the users' changes, and an accepted loss outranks every change from before it. The returning member sets its log aside and takes the running farm's. No member discards a log any more. See [two-histories.md](../two-histories.md).

## Cost

A folder in `lost-logs` for each such log, until the operator deletes it. Reports between members have two more fields.

## Test

`fixed/n1540-disk-*.sh` and `TestUpheavalsBreakNoPromise`. `fixed/n1540-upgrade-keeps-log-and-guests.sh` checks the way from 0.5.0.
