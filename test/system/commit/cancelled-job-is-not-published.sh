#!/usr/bin/env bash
# N1508: L9, L17: a job that is cancelled by TERM has failed, and --commit publishes only a passed job's disk.
# A TERM that reaches `run` after its command has ended, while it waits for the node to keep the disk (here over a restart), is swallowed.
# `run` then begins the commit, publishes the image, moves the tag and exits 0. A moment earlier or later, the same TERM publishes nothing.
# Cause: cli/run.go report catches the signal only to shorten its wait, and cli/run_commit.go commitKept starts from a fresh context.
# CONTROL=1 sends the TERM while the command still runs.
. "${LIB:?}/preamble.bash"
POLL=.02 MEMORY=256MiB
name_origins $A; origin A; pub rc1 --tag latest
node 1
cat >job.sh <<'END'
qemu-io -f raw -c 'write -P 0x5a 0 1M' "$SWARMBOOT_URI" && touch written || exit 3
until [ -e end ]; do sleep .02; done
END
for i in 1 2 3; do
  rm -f written end
  "$SB" run rc1 --vm b$i --commit new$i --tag latest -- sh job.sh >job.log 2>&1 & RUN=$!
  await 20 test -e written || broken "the job"
  stop 1
  [ "$CONTROL" = 1 ] || touch end
  [ "$CONTROL" = 1 ] || await 10 grep -q 'waiting for the node' job.log
  kill -TERM $RUN || broken "the run had ended"
  wait_for at_rest $RUN
  node 1
  wait $RUN; code=$?
  if "$SB" inspect new$i >/dev/null 2>&1; then
    wrong "run got TERM before its commit could begin, and then published the disk and exited $code; latest is $("$SB" inspect latest --json | jq -r .name)"
  fi
done
right "no cancelled run published its disk"
