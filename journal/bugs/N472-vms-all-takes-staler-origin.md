# N472: `vms --all` took a down host's disks from the origin that knew less

## Who found it

A model tester, working on the jobs part. 352526e has it too.

## How it showed

One origin was down while a disk was made and its host died. After the other had restarted, the disk was not listed.

## Cause

The command took one origin's whole view.

## Fix

Each origin saves when it first had a host's present list of disks. For a down host, the command takes the latest list.

## Test

`TestADownHostsDisksComeFromTheOriginThatHeardOfItLast`.

## Cost

It relies on the origins' clocks to order the lists. A list from an origin of 352526e is never replaced, and replaces none.
