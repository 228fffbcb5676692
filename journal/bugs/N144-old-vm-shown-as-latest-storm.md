# N144: after an origin's restart, one old VM was the latest storm

## Who found it

A model tester, working on the watch part.

## How it showed

It gave the image's slowest boot, median and counts.

## Cause

VMs that were recalled for their trouble were summed like the others.

## Fix

They are left out of an image's figures until their host reports them again, and stay among the trouble.

## Test

`TestARecalledVMIsNoStorm`.

## Cost

None.
