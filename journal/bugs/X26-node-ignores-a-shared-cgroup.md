# X26: a node did not watch a cgroup that it shared (partly fixed)

## Who found it

The project's own documents admitted it.

## How it showed

A node kept ready and decoded memory while its VMs filled their common cgroup.

## Cause

The keeper read only `/proc/meminfo`.

## Fix

It also reads each v2 cgroup above it that had a limit at its start, and heeds whichever has the smallest fraction available. Page cache counts as available.

Still open: v1 cgroups are not watched, and an idle node looks once a second, so a program that allocates faster can meet the limit first.

## Test

`TestTheNodeMakesWayInACgroupThatItsVMsFill`, on made-up cgroup files. It was not tried in a real cgroup. `x26-v1-cgroup-is-not-watched.sh` shows the first open part.

## Cost

Two more small reads at each look, for each limited cgroup. A node in a cgroup that is over half full takes no more memory beforehand.
