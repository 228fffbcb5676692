#!/usr/bin/env bash
# N1547: O10, I1: a rebuild frees all names, the new farm refuses an origin on a backup of the old one, and a published image is never said not to exist.
# One origin is restored from a backup from before the rebuild, when rc1 had been removed. The other origin and the witness confirm that rc1 is live,
# but `export rc1` and `run --standalone rc1` exit 1 with "image rc1 was removed".
# Cause: lookUpWord (origin/resolve.go) gives ErrRemoved unconfirmed, although the member knows that its peers are of another farm, and gather and
# choose (originapi) take that as final, whatever farm it is from. Only hosts' lookups check the farm. CONTROL=1 restores onto an empty folder.
. "${LIB:?}/preamble.bash"
SIZE=1M
export SWARMBOOT_ORIGINS=$A,$B; PEERS=$A,$B,$V
all() { origin A; origin B; witness; }
all; pub rc1; pub rc2; await 10 sb rm rc1 || broken rm; wait_for test -e sB/removed/rc1; await 10 sb backup --store sB --out backup || broken "backup: $(cat said)"
stop A B V; rm -r sA sB sV rc1.raw; all; pub rc1
stop B; rm -r sB; [ "$CONTROL" = 1 ] || cp -a backup sB; try_origin B; sleep 3
"$SB" export rc1 out.raw >exported 2>&1; exported=$?
"$SB" run rc1 --standalone --cache-dir cache -- true >ran 2>&1; ran=$?
grep -q 'was removed' exported ran && wrong "rc1 is live, but export exited $exported and a standalone run $ran: $(cat exported ran)"
[ $exported != 0 ] || cmp -s rc1.raw out.raw || wrong "export wrote other bytes"
right "rc1 is not called removed"
