# N1657: a second loss must be accepted twice

## Who found it

A model tester, working on the log.

## How it showed

After a lone log was lost again, `forget --lost-history` exited 0, and the farm still refused.

## Cause

The new log counted its pardons from 0, and reached just the number in the hosts' receipts.

## Fix

A pardon's number is at least the time in milliseconds, so it also outranks the receipts of hosts that are off. In case a clock is wrong, a receipt with a higher number is logged even while history is lost.

## Test

`TestAPardonOutranksOneThatTheLogHasLost` and `fixed/n1657-second-lost-history-is-not-accepted.sh`.
