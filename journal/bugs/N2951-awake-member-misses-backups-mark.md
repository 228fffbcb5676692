# N2951: a member that stayed awake missed a backup's mark

## Who found it

A model saw it [by reading](../testing/emptied-majority.md), and another showed it on the simulator.

## How it showed

One of three members was cut off for a change, and kept running. The other two lost their stores, and one was restored from a backup. The first could call
only that one. Together they were a majority, and the first confirmed reads of its old state.

## Cause

Each member judged for itself whether the lost members were a majority. Only one that is about to wake has heard every voter.

## Fix

A member that wakes with a mark, while the lost voters are a majority and some other member is not lost, sets `majority` in the mark. Whoever hears of such a mark
takes it, as with an emptied majority's, and only the operator ends it. It is never set in a pair, or if every member is restored, so a store
that comes back can still vouch for those.

## What failed

The first fix let such a mark end like any other, as an emptied majority's could. In 1 of 80 seeds, a stale member of five took the mark and dropped it at once.
It still had the lost members' replies from before the loss, and the other stale member vouched for it.

## What stays

The stale member must run 0.7.0, and so must one of the lost members that it hears.

## Test

`TestAMemberThatHearsOnlyPartOfARestoredMajorityConfirmsNothing`. The old rule fails all 24 of its seeds that have a backup, and the first fix fails one.
