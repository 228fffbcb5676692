# N2200: after forget --force, a tag goes back to before a change that the survivor has missed

## Who found it

A model, tracing a chance failure of `TestTheLastOfThreeMakesChangesOnceOneIsForgottenByForce`.

## How it showed

The test moved a tag, cut the power of all three members, and had one go on alone. When the others returned, the farm said that its log had lost changes.
That happened in 133 of 904 runs, with 24 at once on three cores. In each, the others had set aside a log with the tag's move.
Until they returned, or a host showed its receipt, the survivor confirmed the earlier image.

## Cause

Two of three members confirm a change, and the survivor was the third. Its disk is the same whether or not the others made one, and `--force` had it
go on as if they had not.

## Fix

The survivor cannot know what it has missed, but it knows whether it can have missed anything: the silent voters are a majority, before or after some uncommitted entry.
The era that `--force` begins then has lost history in its first state, so no crash can come between the two. The farm refuses tags and changes, as after a restore, and `forget` says so.

It makes no change meanwhile. So if a member returns with a later log, that log wins, and nothing is lost. Otherwise the operator accepts the loss with `forget --lost-history`.
A tag can go back only after that word, as after a restore. No fix can bring back a change whose every copy is gone.

The survivor of a pair has every change, and goes on at once, [unless it has restarted](N2571-force-trusts-an-emptied-member.md).

## Test

`fixed/n2200-force-gives-up-what-the-survivor-missed.sh` failed without the fix. `TestAChangeThatOnlyForgottenMembersHadReturnsWithThem` also restarts the survivor, and
`TestAChangeThatOnlyForgottenMembersHadIsKeptAsideOnceItsLossIsAccepted` covers the other way out. Two tests of the last of three members now accept the loss first.

## Cost

Forgetting a majority takes one more command, even if the survivor has missed nothing. Until then names boot as unconfirmed, and tags fail.

## Tried and dropped

- At first only the manual and the errors told of the loss ([N2271](N2271-detachs-setting-forces-forget.md)), since `--lost-history` seemed to ask for the same word twice. It does not.
  `--force` says that members are off, which may be for an hour, and a survivor that takes changes at once turns that into a loss.
- Having each change wait for every member that is up was not built. It closes only a window of milliseconds, and lets one hung disk delay every change.
