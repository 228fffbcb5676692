# N2170: a typo in the config file during a save loses the guest

## Who found it

A model tester, working on clients and connectors.

## How it showed

`virsh managedsave` succeeded. After the typo was repaired, the hook refused the restore for good.

## Cause

The hook notes a save in the data folder, which it found only through the config file.

## Fix

If that file is wrong, the domain's link to its socket shows the data folder.

## Test

`test/known/fixed/n2170-*.sh`, which fails without the fix.

## Cost

None.
