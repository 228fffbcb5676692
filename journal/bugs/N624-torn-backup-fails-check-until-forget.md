# N624: a backup that was taken during a `gc` failed the check until a `forget`

## Who found it

A model tester, working on origins.

## How it showed

The backup had a freed image's record and not its packs. Once it was restored, `images --check` and `verify` failed for that image.

## Cause

[X4](X4-lost-origin-knew-a-host.md)'s row for unknown hosts spared every removed image, even one that none of them can have attached.

## Fix

The row does not claim a name that is marked as freed. [N931](N931-freed-image-is-needed-again.md) has the mark.

## Test

Both `test/known/fixed/n624-*.sh` fail without the fix. `TestUnknownHostsClaimEveryRemovedImageThatNoGCHasFreed` covers the limit.

## Cost

That of N931. An image that 352526e freed has no mark, so a torn backup from before the upgrade still needs the `forget`.

## Tried or weighed, and dropped

Passing the check for any removed image that no origin has whole would hide damage under a VM on an unknown host.

The first fix counted how many removals each other origin had, and had the row release the freed names if the lost one had them all.
One missed removal, or a damaged `contacts.json`, undid it.
