# N541: on a crowded host, busy neighbours still make a guest's reads late (open)

## Who found it

A model tester, who was given the fixes of overlays and front ends to break.

## How it showed

In [N424](N424-crowded-host-reads-one-at-a-time.md)'s case, with 64 disks on `--memory 128MiB`, stalled clients and an origin 120 ms
away, four more guests kept 64 cold reads in flight. A modest guest's reads took 3 to 8 s. 352526e takes 2 to 3, and this build 1.5
with 4 GiB.

## Cause

What a host may fetch ahead goes to whoever comes first, and two disks can hold it all. Any other guest then reads in parts, with a
round trip for each.

## Fix

None was tried. Part of this is the price of [X25](X25-stalled-clients-hold-up-large-requests.md)'s fix, which stays: that bug held up
reads for as long as a client stalled.

## Test

`test/known/n541-*.sh` shows it.

## Cost

Reads are late, and none is wrong or fails.
