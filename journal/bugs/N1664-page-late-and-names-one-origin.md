# N1664: the page's commands name one origin, and a paused origin looks sound

## Who found it

A model tester that watched the live page in a browser during faults.

## How it showed

The empty page's `publish` exited 75 in a farm of two. A paused origin's row said "no answer" only after 15 s.

## Cause

The commands had one placeholder. A row changed only when the call had timed out.

## Fix

The commands list every origin. A member that has owed an answer for 2 s shows as silent. The call's timeout is unchanged, since a shorter one would
raise alerts under load.

## Cost

None.

## Test

`TestThePageSaysWhatWorksWhileMembersAreAway`, in a browser, and `test/known/fixed/n1664-*.sh`.
