# N2165: a `format` in the config file hangs a domain's start

## Who found it

A model tester, working on clients and connectors.

## How it showed

With `format = "vhost-user"`, `virsh start` never returned.

## Cause

The hook's `attach` heeded that setting, and linked the domain's NBD path to the other socket.

## Fix

The hook gives the format itself.

## Test

`test/known/fixed/n2165-*.sh`, which fails without the fix.

## Cost

None.
