# N541: on a crowded host, busy neighbours still make a guest's reads late

## Who found it

A model tester, who was given the fixes of overlays and front ends to break.

## How it showed

In [N424](N424-crowded-host-reads-one-at-a-time.md)'s case, with 64 disks on `--memory 128MiB`, stalled clients and an origin 120 ms
away, four more guests kept 64 cold reads in flight. A modest guest's reads took 3 to 8 s. 352526e takes 2 to 3, and this build 1.5
with 4 GiB.

## Cause

What a host may fetch ahead went to whoever came first, and two disks could hold it all. Any other guest then read in parts, with a
round trip for each.

## Fix

The disks that are fetching ahead have equal shares, and each connection can always run one fetch. The rest of its fetches wait in a
queue of its own, with no goroutine. The script's reads now take 1.5 s, as with 4 GiB. With more busy guests, both are late alike,
which is [N542](N542-many-guests-far-from-origin.md).

## Test

`TestANeighboursFetchesLeaveAGuestItsShare`, on both front ends, fails without the fix.

## Cost

Only on a crowded host. A fetch that has begun is not taken back, so more run at once than before. With a cache too small for what 200
busy disks fetch ahead (32 MiB), pieces are fetched twice, and their reads took 81 s in place of 48.

## Tried or weighed, and dropped

One queue for the host would still let fetches that hang hold up every other guest's.
