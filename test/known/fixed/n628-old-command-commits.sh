#!/bin/bash
# Promise 3. The third release's `commit` lets hosts attach its image before its last step, so an upgraded origin must refuse it.
# CONTROL=1 uses this release's command, which the other origin holds up. It needs SWARMBOOT_OLD, a 352526e binary, or the repository.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26630
. "$(dirname "$0")/../farm.bash"
third_release; export BIN=$OLD SWARMBOOT_DATA=$W/n1; cli=$OLD; [ "$CONTROL" = 1 ] && cli=$SB
farm $A $B; origin A; origin B; pub rc1; BIN=$cli node 1
uri=$("$cli" attach rc1 --vm job) && qemu-io -f raw -c 'write 0 64k' "$uri" >/dev/null || broken attach
stop A; BIN=$SB origin A; sleep 2
"$cli" commit job --name failed-job; code=$?
[ $code = 75 ] && ! "$cli" attach failed-job --vm other && right "the commit was refused"
wrong "the commit exited $code"
