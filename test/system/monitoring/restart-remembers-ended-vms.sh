#!/usr/bin/env bash
# X127: an origin's restart forgets the VMs that ended well, so an image's figures are partial. CONTROL=1 restarts nothing.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; node 1; pub rc1
"$SB" run rc1 --data n1 -- qemu-io -r -f raw -c 'read 0 4k' '{uri}' >run.log 2>&1 || broken run
shows() { "$SB" farm --json | jq -e "$1"; }
await 20 shows '.images[0].guests == 1 and .counts.vms == 0' || broken "the job's end"
sleep 20 # until its host stops reporting it
[ "$CONTROL" = 1 ] || { stop A; origin A; }
await 20 shows '.counts.hosts_up == 1' || broken "the host's return"; sleep 2 # for its first report
await 20 shows '.images[0] | .guests == 1 and (.partial | not)' || wrong "the image has lost its guest"
right "the guest is counted"
