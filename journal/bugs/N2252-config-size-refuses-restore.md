# N2252: the config file's `size` refuses a restore

## Who found it

A model that tested the fixes of files and of the libvirt hook.

## How it showed

A saved domain could not be restored while the config file had another `size` than its disk. The error advised `--fresh`, which
would have lost the guest.

## Cause

The hook's `attach --resume` heeded settings that are meant for new disks.

## Fix

The hook asks for the disk's own size, overlay limit and read-only setting.

## Test

`test/known/fixed/n2252-*.sh`, which fails without the fix.

## Cost

None.
