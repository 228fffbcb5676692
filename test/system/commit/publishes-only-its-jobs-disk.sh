#!/usr/bin/env bash
# N1501: L17, L18, W1: `run --commit` publishes the passed job's disk, or else keeps it and fails.
# An `attach --fresh` of the same VM name, repeated while it exits 75, gets in between the job's end and its commit. `run` then
# publishes that other disk under the job's name, moves the tag and exits 0. The job's own writes are gone.
# Cause: cli/run.go end gives up the hold (detach with keep) first, and cli/run_commit.go commitKept commits by VM name, never checking kept.ID.
# CONTROL=1 attaches only after the run has ended.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
farm $A; origin A; pub rc1
node 1
cat >job.sh <<'END'
qemu-io -f raw -t unsafe -c 'write -P 0x5a 0 100M' "$SWARMBOOT_URI" && touch written && sleep .2
END
for i in 1 2 3 4 5 6; do
  rm -f written out.raw
  "$SB" run rc1 --vm b$i --size 200MiB --commit new$i --tag latest -- sh job.sh >job.log 2>&1 & RUN=$!
  await 20 test -e written || broken "the job"
  [ "$CONTROL" = 1 ] && { wait $RUN; code=$?; }
  await 30 "$SB" attach rc1 --vm b$i --size 200MiB --fresh || broken "the next attach"
  [ "$CONTROL" = 1 ] || { wait $RUN; code=$?; }
  if [ $code = 0 ]; then
    "$SB" export new$i out.raw >export.log 2>&1 || broken export
    qemu-io -r -f raw -c 'read -P 0x5a 0 100M' out.raw >/dev/null ||
      wrong "try $i: run --commit exited 0, and its image lacks the job's writes$(cmp -s -n 4194304 out.raw rc1.raw && echo ": it is the next attach's clean disk")"
  else
    [ "$CONTROL" = 0 ] || broken "the commit"
  fi
  "$SB" detach b$i >/dev/null 2>&1
done
right "each image has its job's writes"
