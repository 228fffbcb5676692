#!/usr/bin/env bash
# X181, L1: a node that restarted in a time namespace, or under a boot ID of its container's, took a live job for ended, and deleted its disk.
# Cause: /proc adds the reader's offset to a process's start, and another boot ID passed for a restart of the host.
# CONTROL=1 leaves both out.
. "${LIB:?}/preamble.bash"
[ -e /proc/self/timens_offsets ] || right "this kernel has no time namespaces"
cat /proc/sys/kernel/random/uuid >boot
cat >shifted <<END
#!/bin/sh
exec unshare --mount --time --boottime 1000 --fork --kill-child=TERM \\
  sh -c 'mount --bind boot /proc/sys/kernel/random/boot_id && exec "\$@"' - "$SB" "\$@"
END
chmod +x shifted
[ "$CONTROL" = 1 ] && ln -sf "$SB" shifted
farm $A; origin A; pub rc1; node 1
"$SB" run rc1 --vm vm --data n1 -- sh -c 'touch began; sleep 600' 2>job.log &
await 30 test -e began || broken "the job"
stop 1; BIN=./shifted node 1
exits 75 attach rc1 --vm vm --fresh --data n1
right "the job still holds its disk"
