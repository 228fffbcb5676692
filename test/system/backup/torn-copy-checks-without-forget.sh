#!/usr/bin/env bash
# N624: a backup that was taken during a gc has the record of a freed image, and not its packs. After the runbook's "Replace a member" with it,
# `images --check` must pass with no step by the operator. CONTROL=1 stops the origin cleanly.
. "${LIB:?}/preamble.bash"
farm $A $B; origin A; origin B; node 1; pub rc1; pub rc2; pub rc3; wait_for sb images --check
snapshot sB backup; "$SB" gc --keep-last 2 || broken gc; rm -r backup/packs; cp -a sB/packs backup/ # images/ before the gc, and packs/ after it
pub rc4; wait_for sb images --check
if [ $CONTROL = 1 ]; then stop B; else kill -STOP "${PID[B]}"; sleep 8; SIG=KILL stop B; fi # the machine is dead for a while
rm -r sB; mv backup sB; origin B
await 25 "$SB" images --check && right "the check passes"
wrong "$("$SB" images --check 2>&1 >/dev/null)"
