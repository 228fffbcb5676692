# N2802: an emptied majority takes the log of a member that was away

## Who found it

[N2730](N2730-absent-member-vouches-for-backup.md) named it, and a model then showed it on real processes.

## How it showed

An origin was off while a tag moved. The other origin and the witness were then emptied, and the first returned. The farm confirmed the old tag.

## Cause

Only a backup had a mark, so two empty disks had none between them.

## Fix

An emptied member that finds a majority of the voters emptied makes the mark, with a flag that gives the refusal its own words. The others take it from any reply or heeded request.
A member saves that it is emptied until it wakes.

At first the case was left as a stated limit. The members cannot tell that farm from one whose surviving member is up to date, and a test required that one to go on with no operator.
But the farm can see that a majority has lost its logs, and it already stopped if one of the two was on a backup, so the safe rule won.

## What failed

The first fix was two lines: any member made the mark when it saw an emptied majority. It had two holes.

- **It missed a loss (N2930).** "Emptied" was known only in memory. A member that took the stale log and restarted, while it waited for the other emptied one, looked as if the log were its own.
  The same hid an empty disk beside a backup.
- **It saw losses that were none.** A member that is paused keeps its last report of the first emptied member, and adds the second's to it, although the first has long caught up. The simulator showed it
  at once. An emptied member's own reports all date from after its start, so only it judges now.

## Cost

Two of three members that are emptied at once need `forget --lost-history` with the farm's key, even if the third was up to date. Until then guests get no pieces from the origins, as after a restore.
A rebuild that overlooks the witness meets this refusal first, so it names that cure too. A member that started empty saves once more as it wakes.

## What stays

A member of 0.6.0 does not say that it is emptied, so the rule needs the emptied members to run 0.7.0. A snapshot of a device is not noticed, so one beside an empty disk is no majority.

## Tests

`restores/emptied-majority-gives-no-old-tag` has real processes, with the restart. `TestAnEmptiedMajorityNeedsTheOperator` has three and five members, and
`TestTwoMembersThatAreEmptiedInTurnAreNoMajority` the paused one. `TestOneMemberIsEnoughToKeepAChangeThroughAPowerCut` now requires the refusal when only one of three has a disk, and the same tag after the operator's word.
