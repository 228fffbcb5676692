# N1820: a disk from before a restore waits for a forgotten member

## Who found it

[A model tester](../testing/fixes-of-the-log.md), working on the fixes to restores.

## How it showed

A farm of three was restored, and its witness was forgotten. An origin then started on a disk from before the restore, while the other was alone or restarting too.
Both gave no tags and took no changes from then on, and `forget --force` failed. 0.5.0 overwrote that log instead.

## Cause

The old disk's member waited for every voter of its own log before it began an era, unless the other was awake. The other could not wake without it.

## Fix

It calls a member that the other log has forgotten only once, and takes that log's seats. It also drops such a member from its catalogue, which had made `publish` need a forgotten origin again.

## Cost

If the forgotten member has a still longer log, its changes count only once it starts.

## Test

`fixed/n1820-old-disk-waits-for-forgotten-member.sh` and `TestAnOlderLogInheritsLaterDisksAndForgottenMembers`.
