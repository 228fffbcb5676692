# X61: `forget --force` in an upgrade drops the absent origin's later tag moves (open)

## Who found it

[A tester](../testing/breaking-the-log.md).

## How it showed

A tag was rolled back on one origin of 0.4.0 while the other was down. The other was upgraded, and went on alone by `forget --force`.
When the first returned, upgraded too, the tag stayed at the old image, and nothing said that a move was lost.

## Cause

Only a founding reads an older catalogue. A member that joins later brings just its store's records and tombstones, and neither it nor a host
has a receipt from before the log.

## Why it stays open

It takes two departures from the changelog's steps: origins that are out of step, and a forced `forget`. The joining member could compare its older
tags with the log's and report a loss, which is more code for one upgrade. That was not tried.

## Test

`x61-forced-upgrade-drops-later-tag.sh`.
