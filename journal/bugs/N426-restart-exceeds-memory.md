# N426: a restart with many written disks went over `--memory`

## Who found it

A model tester, working on the disks part.

## How it showed

A node with `--memory 128MiB` was killed while each of 800 disks had 1 MiB of unflushed writes. Its restart took 133 to 217 MiB.

## Cause

All overlays open at once, and each held a buffer of 1 MiB while it waited for its sync.

## Fix

The host's overlays share eight buffers for recovery, and none is held during a sync. The tester's case now peaks at 100 MiB.

## Test

`TestOverlaysThatOpenTogetherShareAFewBuffersButNotTheirSyncs`, which fails without the fix.

## Cost

At most eight overlays read or rewrite records at once. Their syncs still overlap.
