#!/usr/bin/env bash
# N1505: L17, L11: `run --commit` refuses a disk that has been in trouble, unless it was only slow.
# A guest's writes fail with ENOSPC, and the job's script then calls `detach --keep` on its own disk, before run's next look.
# `run` reports no trouble, publishes the incomplete disk and exits 0.
# Cause: only the inner detach hears of the trouble; cli/trouble.go follow takes only `lost` from a kept disk, so checkWhole sees none.
# CONTROL=1 leaves out the `detach --keep`.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
farm $A; origin A; pub rc1
node 1
cat >job.sh <<'END'
qemu-io -f raw -c 'write -P 0x5a 0 30M' -c 'write -P 0x5a 30M 30M' -c 'write -P 0x5a 60M 30M' "$SWARMBOOT_URI" >io.log 2>&1
[ "$CONTROL" = 1 ] || "$SB" detach "$SWARMBOOT_VM_NAME" --keep
END
for i in 1 2 3; do
  "$SB" run rc1 --vm b$i --size 200MiB --overlay-limit 64MiB --commit new$i --json -- sh job.sh >job.json 2>job.log; code=$?
  grep -q 'No space' io.log || broken "no write failed"
  [ $code = 0 ] && wrong "try $i: a write failed with ENOSPC, yet run exited 0 with $(tail -n 1 job.json | jq -c '{trouble,committed}')"
  "$SB" detach b$i --discard >/dev/null 2>&1
done
right "the commit was refused"
