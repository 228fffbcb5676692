# N2200: forget --force gives up the changes that the survivor has missed (open)

## Who found it

A model, tracing a chance failure of `TestTheLastOfThreeMakesChangesOnceOneIsForgottenByForce`.

## How it showed

The test moved a tag, cut the power of all three members, and had one go on alone. When the others returned, the farm said that its log had lost changes.
That happened in 133 of 904 runs, with 24 at once on three cores. In each, the others had set aside a log with the tag's move.

## Cause

Two of three members confirm a change, and the survivor was the third. So the change was really lost, and the farm was right to say so.
The test was wrong. It now has the survivor save the move first, and also checks the tag straight after `forget`.

Until the others return, or a host shows its receipt, the survivor confirms the earlier image. The manual did not say that. The runbook, the flag's help and both errors that suggest `--force` now do
([N2271](N2271-detachs-setting-forces-forget.md)).

## Why it stays

A farm with a witness must make changes while any one member is off. That member's disk is the same whether or not the others made one, and `--force` tells it to go on from that disk alone.

## Tried and dropped

Neither was built. Having each change wait for every member that is up closes only the test's window of milliseconds, and lets one hung disk delay every change.
Asking for `forget --lost-history` after `--force` asks for the same word twice, and brings nothing back.

## Test

`n2200-force-gives-up-what-the-survivor-missed.sh` shows it. `TestAChangeThatOnlyForgottenMembersHadIsKeptAndStopsTheFarmWhenTheyReturn` checks that the change is kept and named once they are back.
