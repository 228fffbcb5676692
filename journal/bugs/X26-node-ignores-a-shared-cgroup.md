# X26: a node did not watch a cgroup that it shared

## Who found it

The project's own documents admitted it.

## How it showed

A node kept ready and decoded memory while its VMs filled their common cgroup.

## Cause

The keeper read only `/proc/meminfo`.

## Fix

It also reads each cgroup above it, v1 or v2, that had a limit at its start, and heeds whichever has the smallest fraction available. Page cache counts as available.

An idle node looks once a second, so a program that allocates faster can still meet the limit first.

## Test

`TestTheNodeMakesWayInACgroupThatItsVMsFill`, on made-up files of both versions. It was not tried in a real cgroup that fills up.

## Cost

Two more small reads at each look, for each limited cgroup. A node in a cgroup that is over half full takes no more memory beforehand.
v1 does not say how much of the kernel's memory can be reclaimed, so all of it counts as used.
