# N813: a missing contacts.json hid a lost origin

## Who found it

A model tester, working on origins.

## How it showed

One origin's `contacts.json` was deleted. The other alone knew a host and lost its disk, and `gc` freed that host's image.

## Cause

A missing file meant a new or upgraded store.

## Fix

The first start writes it, before `starts.json`. Beside that file, its absence counts as [damage](N627-rotten-contacts-hide-lost-origin.md).

## Test

`TestAHostThatOnlyALostOriginKnewKeepsItsImage/a_backup,_with_the_other's_contacts_gone`.

## Cost

One `forget` after the file is deleted. Deleting both files still looks like an upgrade.
