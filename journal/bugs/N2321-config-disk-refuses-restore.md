# N2321: the config file's `disk` refuses a restore

## Who found it

A model that tested [vhost-user-blk and the node's API](../testing/vhost-user-and-the-api.md), and the libvirt hook's last fixes.

## How it showed

A domain was saved, and the config file's table for `attach` then got a further disk. The restore failed, and its error named
`--fresh`, which would have lost the guest.

## Cause

N2252's fix overrides the settings for new disks with arguments, and no argument empties that list.

## Fix

The hook empties the list for a restore, so the guest goes on with the disks that it has.

## Test

`test/known/fixed/n2321-*.sh`, which fails without the fix.

## Cost

None.
