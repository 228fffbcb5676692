# N130: `vms --all` dropped a down host's disks after the origins restarted

## Who found it

A model tester, working on the operator part.

## How it showed

It listed none of the two disks, and exited 0.

## Cause

Only VMs in trouble were saved.

## Fix

`racks.json` has every host's disks, with only their boot times while the host is up. An origin that has lost its own disk knows of none
until the host returns, so `vms --all` takes that host's disks from the other origins.

## Test

`TestADownHostsDisksOutlastTheOrigin` and `TestADownHostsDisksComeFromTheOriginThatHeardOfItLast`.

## Cost

The file has about 400 bytes for each disk, and is rewritten in each second in which one comes, goes or boots.
