# N627: a damaged contacts.json hides a lost origin

## Who found it

A model that tested the origins' fixes, at 9d9d585.

## How it showed

One byte of an origin's `contacts.json` rotted. Later the other origin alone knew a host, lost its disk and was replaced. `gc` freed
the image of that host's kept disk.

## Cause

An unreadable file was taken for an origin that had met no other, so the empty disk looked like a first meeting.

## Fix

An origin that cannot read the file takes each peer to have had every name that it has itself, and raises the known hosts' horizons.
So does one whose file [is gone](N813-missing-contacts-hide-lost-origin.md). The next exchanges write it again.

## Test

`TestAHostThatOnlyALostOriginKnewKeepsItsImage/a_backup,_with_the_other's_contacts_rotten` fails without the fix, in 10 runs of 10.
[N701](N701-rotten-contacts-hide-dropped-origin.md)'s row alone passes it, so `TestDamagedContactsAlsoCoverAnImageFromAfterTheDamage` covers the guess about each peer.

## Cost

After such damage, `gc` [needs one `forget`](N701-rotten-contacts-hide-dropped-origin.md).

## Tried or weighed, and dropped

`verify` does not read the file. Since damage to it is now safe and mends itself, there is nothing for an operator to do about it.
