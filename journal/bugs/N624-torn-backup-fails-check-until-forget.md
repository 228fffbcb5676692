# N624: a backup that was taken during a `gc` failed the check until a `forget`

## Who found it

A model tester, working on origins.

## How it showed

The backup had a freed image's record and not its packs. Once it was restored, `images --check` and `verify` failed for that image.

## Cause

[X4](X4-lost-origin-knew-a-host.md)'s row for unknown hosts spared every removed image, even one that none of them can have attached.

## Fix

An origin notes how many of its removals each other origin has. If the lost one had them all, the row releases those that are freed here.

## Test

`test/known/fixed/n624-*.sh` fails without the fix. `TestUnknownHostsReleaseOnlyWhatTheLostOriginKnewToBeRemoved` covers the limit.

## Cost

A field in `contacts.json`, and the freed names in the row. If the lost origin had missed a removal, the row releases nothing, and the
check still needs the `forget`: `test/known/n624-*.sh` shows that.

## Tried or weighed, and dropped

Passing the check for any removed image that no origin has whole would hide damage under a VM on an unknown host.
