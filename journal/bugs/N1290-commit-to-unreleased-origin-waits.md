# N1290: a commit to an origin of an unreleased build waits, and exits 75 (no promise broken)

## Who found it

A model tester, attacking [N1140](N1140-commit-counts-copy-without-last-step.md)'s fix.

## How it showed

`commit` to a healthy origin built from 7483bd7 waited a minute and exited 75, though the image was shared.

## Cause

The command counts the copies by the runs that the reply to its last step names, and that build names none.

## Why it stays

That build was never released, and no release has the last step: an origin of 352526e is refused before the upload.
Accepting such a reply would be code for no user, and would bring N1140 back beside that build. So there is no fix, and no test.
