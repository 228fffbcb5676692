# N1761: a host with a subnet of its own must hold every image whole

## Who found it

A model tester of [the fixes to backups, keys and reads](../testing/fixes-of-backups-keys-and-reads.md).

## How it showed

Hosts with /32 addresses and no `--rack` failed `warm --farm` for any image over a quarter of a cache. Some clouds and container networks
give every machine such an address. No release has this bug.

## Cause

A rack defaults to the subnet, so each host was a rack. That did no harm until the fix of N1702 gave every rack a whole copy.

## Fix

A subnet of at most four addresses names no rack. Such hosts share copies, like any that have no rack.

## Cost

`hosts` shows no rack for them.

## Test

`test/system/warming/own-subnet-makes-no-rack.sh`.
