#!/usr/bin/env bash
# N1802, docs/hosts.md: --commit refuses a disk that has ever been in trouble.
# A job's writes fail under 0.5.0, and its disk is kept. After the upgrade, `run --resume --commit` publishes it and exits 0.
# Cause: 0.5.0 saved no trouble, and the node took the lack of a ledger for a sound disk.
# CONTROL=1 runs this release throughout.
. "${LIB:?}/preamble.bash"
OLD=$SB; [ "$CONTROL" = 1 ] || release 88dce62a
farm $A; origin A; SIZE=16M pub rc1; BIN=$OLD node 1
"$OLD" run rc1 --vm vm --keep-on-failure --overlay-limit 4MiB -- qemu-io -f raw -c 'write 0 16M' '{uri}' >job.log 2>&1
grep -q failed_writes job.log || broken "no write failed"
stop 1; node 1
exits 1 run rc1 --vm vm --resume --commit rc2 -- true
exits 1 commit vm --name rc2; exits 0 commit vm --name rc2 --allow-incomplete
exits 0 run rc1 --commit rc3 -- true
right "only --allow-incomplete publishes the old disk, and a new job commits"
