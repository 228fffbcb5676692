# N1654: `gc` keeps the pieces of a removed early image

## Who found it

A model tester of the core.

## How it showed

An image was removed during its early upload. `gc --grace 0` freed nothing for a day, and gave no reason.

## Cause

The image never got a record, so its pieces passed for an upload that may be repeated.

## Fix

The plan lists the digests of such freed images, and of those whose record is unreadable, which is part of X151. The store treats their
pieces as a removed image's.

## Cost

None.

## Test

`test/known/fixed/n1654-*.sh`.
