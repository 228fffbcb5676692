# N1618: a read error in the log stops a member

## Who found it

A model tester, working on the log.

## How it showed

One rotten byte of `log.json` on Btrfs made the origin exit at every start, although its peers had the log.

## Cause

Only a missing file or a wrong checksum counted as damage.

## Fix

So do `EIO`, `EBADMSG` and `EUCLEAN`, also for the marker beside a log.

## Cost

A passing read error costs a copy of the log.

## Test

`TestAMemberThatCannotReadItsLogTakesAnothers` and `fixed/n1618-unreadable-log-stops-member.sh`.
