# N2320: a null `id` deletes another job's disk

## Who found it

A model that tested [vhost-user-blk and the node's API](../testing/vhost-user-and-the-api.md).

## How it showed

A program's `attach` was refused, since the VM had a written disk. Its clean-up passed on the reply's missing `id` as `null`, and
`POST /v1/detach` deleted that disk.

## Cause

[X200's fix](X200-arguments-that-mislead.md) told an empty ID from none by a pointer, which `null` leaves unset.

## Fix

The node looks at the field's text, and refuses anything but a string that is not empty.

## Test

`test/known/fixed/n2320-*.sh`, which fails without the fix.

## Cost

A program that sends `null` to mean any disk must leave the field out.
