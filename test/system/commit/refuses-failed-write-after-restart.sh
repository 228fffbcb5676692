#!/usr/bin/env bash
# N1505: L17, L11: `run --commit` refuses a disk that has been in trouble, unless it was only slow.
# A guest's write fails with ENOSPC, and the node is restarted (SIGTERM) before run's next look, which comes once a second. The failure
# is forgotten: `run` publishes the incomplete disk and exits 0.
# Cause: a disk's counts of failed requests live only in the node's memory, and cli/trouble.go watch only polls them.
# CONTROL=1 leaves out the restart.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
farm $A; origin A; pub rc1
node 1
cat >job.sh <<'END'
qemu-io -f raw -c 'write -P 0x5a 0 30M' -c 'write -P 0x5a 30M 30M' -c 'write -P 0x5a 60M 30M' "$SWARMBOOT_URI" >io.log 2>&1
touch written; until [ -e go ]; do sleep .05; done
END
for i in 1 2 3; do
  rm -f written go
  "$SB" run rc1 --vm b$i --size 200MiB --overlay-limit 64MiB --commit new$i --json -- sh job.sh >job.json 2>job.log & RUN=$!
  await 20 test -e written && grep -q 'No space' io.log || broken "no write failed"
  [ "$CONTROL" = 1 ] || { stop 1; node 1; }
  touch go
  wait $RUN && wrong "try $i: a write failed with ENOSPC, yet run exited 0 with $(tail -n 1 job.json | jq -c '{trouble,committed}')"
  "$SB" detach b$i --discard >/dev/null 2>&1
done
right "the commit was refused"
