# N2253: a typo in the config file leaves a stopped domain's disk

## Who found it

A model that tested the fixes of files and of the libvirt hook.

## How it showed

A domain stopped while the config file had a typo. Its disk stayed until the domain's next start.

## Cause

[N2170's fix](N2170-config-typo-at-save-loses-guest.md) covered only a save.

## Fix

The hook finds the data folder in the same way after any stop, and leaves its note for the node.

## Test

`test/known/fixed/n2253-*.sh`, which fails without the fix.

## Cost

None.
