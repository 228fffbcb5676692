#!/usr/bin/env bash
# N1546: G10, C2: if every copy of a change is lost, the farm refuses tags and changes as soon as a host that heard of it calls.
# A restore loses the rollback of the tag stable, while the host that heard of it is off. The farm makes 520 changes to other tags. When that host
# calls with its receipt, nothing is noticed, and it is given the rolled-back release as confirmed.
# Cause: State.lacks (origin/catalog/history.go) checks a receipt only against the last 512 decisions, and takes any older one for true.
# CONTROL=1 makes 20 changes.
. "${LIB:?}/preamble.bash"
SIZE=1M PROBE=vms
export SWARMBOOT_ORIGINS=$A; PEERS=none
origin A; node 1; pub good; pub bad --tag stable; sleep 1; stop A; snapshot sA backup; origin A # a copy by `backup` would give the restore away
await 10 sb tag good stable && await 10 sb run stable --data n1 -- true || broken tag
sb tags --json && rollback=$(jq -e '.stable[-1].decision' said) || broken tags
wait_for jq -e ".body.receipt.number >= $rollback" n1/host.json
stop 1 A; rm -r sA; cp -a backup sA; origin A
[ "$CONTROL" = 1 ] && each=5 || each=130
seq $((4 * each)) | xargs -P 4 -I N "$SB" tag good nightly-N >said 2>&1 || broken "tags: $(tail -n 1 said)"
node 1; wait_for hosts_up 1
sleep 3 # the time that the farm has to notice
"$SB" attach stable --confirmed --data n1 --vm job >said 2>&1
grep -q 'stands on bad' said && wrong "this host has the receipt of the rollback to good, and: $(grep 'stands on' said)"
right "the loss is noticed"
