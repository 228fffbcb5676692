# N2169: `virsh restore --bypass-cache` puts old memory on a later disk

## Who found it

A model tester, working on clients and connectors.

## How it showed

The file of an earlier save was refused by a plain restore, and accepted with that flag.

## Cause

The hook looked for the file among libvirt's descriptors. Under that flag a helper process has it.

## Fix

The hook looks at the descriptors of libvirt's descendants too.

## Test

`test/known/fixed/n2169-*.sh`, which fails without the fix.

## Cost

A restore lists the host's processes once. A file of under about 1 MiB, which no booted guest has, can be closed before the hook
looks.
