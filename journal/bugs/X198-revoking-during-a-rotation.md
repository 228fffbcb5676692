# X198: the manual's `revoke` during a rotation fails, and two commands are not logged

## Who found it

A model that followed the manual, as a lead.

## How it showed

`revoke` with the plain key of the farm that the origins do not act for exits 1, since that key does not trust them. The other farm's key of
that label then still worked. Neither `revoke` nor `warm --farm` logged its caller.

## Cause

The page left out the `keygen --trust` that each farm key needs. The two handlers did not call `audit`.

## Fix

The page gives all four commands. Both handlers log the caller.

## Cost

None.

## Test

`TestTheKeysPageWorksAsWritten`, which takes its commands from the page.
