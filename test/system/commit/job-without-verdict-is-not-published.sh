#!/usr/bin/env bash
# N2520: a job in a container that exited 75 for want of its node was published with --commit-on-failure, which spent the retry's name.
# CONTROL=1 has the node back at once.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
mkfifo go
# shellcheck disable=SC2016
unshare --pid --fork --mount-proc "$SB" run rc1 --vm vm --commit-on-failure failed -- \
  sh -c 'qemu-io -f raw -c "write -P 1 0 4k" "$SWARMBOOT_URI" && touch written && read -r _ <go' >job.log 2>&1 & job=$!
await 30 test -e written || broken "the job"
stop 1; echo >go
[ "$CONTROL" = 1 ] || await 60 grep -q 'only the node can tell' job.log || broken "the job's end"
node 1
wait $job; code=$?
[ $code = $((CONTROL ? 0 : 75)) ] || broken "the job exited $code"
"$SB" inspect failed >/dev/null 2>&1 && wrong "a job that exited $code was published as a failure"
# The first job's disk is kept if the node has taken over a second to return.
# shellcheck disable=SC2016
exits 3 run rc1 --vm vm --fresh --commit-on-failure failed -- sh -c 'qemu-io -f raw -c "write -P 2 0 4k" "$SWARMBOOT_URI"; exit 3'
exits 0 inspect failed
right "the name was left for the retry"
