#!/usr/bin/env bash
# N1741: Promises O5 and F4: after `drain`, running jobs finish, and `--wait` and `--leave` wait for them.
# The runbook's job, `run --commit-on-failure`, fails on a draining host. `drain --wait` says "the host is drained" while the job still
# uploads its disk, so the maintenance that follows kills the job, and no image is made. `drain --leave` exits 1 at the same moment,
# and tells the operator to discard that disk.
# Cause: `run` keeps its disk for the commit (internal/cli/run_commit.go), and Node.Drain (internal/node/drain.go) counts no kept
# disk, even one that is being committed. CONTROL=1 drains once the job has ended.
. "${LIB:?}/preamble.bash"
SIZE=2M MEMORY=256MiB PROBE=vms

name_origins $A; origin A; node 1; pub rc1; head -c 30M /dev/urandom >writes
"$SB" run rc1 --size 1GiB --data n1 --vm job --commit-on-failure failed-job -- \
  sh -c 'qemu-io -f raw -c "write -s writes 0 30M" "$SWARMBOOT_URI" && : >written; until [ -e go ]; do sleep .1; done; exit 3' &>job.log & job=$!
await 20 test -e written || broken "the job"
tc qdisc add dev lo root tbf rate 40mbit burst 256k latency 50ms || broken tc
[ "$CONTROL" = 1 ] && { : >go; wait $job; }
"$SB" drain 127.0.0.1:7405 --leave &>leave.out & leave=$!
"$SB" drain --wait --data n1 &>drain.log & drain=$!
draining() { "$SB" status --json | jq -e '.drain != ""' && at_rest $leave && at_rest $drain; }
[ "$CONTROL" = 1 ] || wait_for draining
: >go
wait $drain || broken "drain --wait"
"$SB" inspect failed-job &>/dev/null; made=$?
wait $leave; left=$?
wait $job; "$SB" inspect failed-job &>/dev/null || broken "the commit"
[ $made = 0 ] && [ $left = 0 ] || wrong "after drain --wait, inspect of the job's image exits $made; drain --leave exits $left: $(tail -n 1 leave.out)"
right "both drains ended after the job"
