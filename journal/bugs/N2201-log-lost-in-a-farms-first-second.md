# N2201: a lone origin that loses its log in the farm's first second begins a new farm

## Who found it

A model, repeating a new test of the manual's steps on crowded cores.

## How it showed

In one run of six, the origin was stopped within a second of its first publish. Its log was then deleted, and it began another farm, with no tags and no word of a loss.

## Cause

Only a timer wrote the mark that says that a folder has had a log.

## Fix

A lone origin writes it before it answers the change that begins its farm.

## Test

`TestALoneOriginHasMarkedItsFolderWhenItAnswersTheFirstChange`, which failed before.

## Cost

That one change waits for one more small file.
