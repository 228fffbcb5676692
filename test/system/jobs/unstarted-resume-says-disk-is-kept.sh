#!/usr/bin/env bash
# N1460: L4, L11: `run --resume` of a kept disk, whose command cannot start (here a script with a missing interpreter; or TERM just after the attach).
# The disk stays kept, as it should, but run logs "the disk is in trouble", "the job's disk has been deleted or replaced". The runbook takes that for the farm's fault.
# Cause: the node gives the disk its former ID back, and run takes a kept disk with another ID for a replacement.
# CONTROL=1 gives the script an interpreter.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; node 1; pub a
"$SB" run a --data n1 --vm j --keep-on-failure -- sh -c 'qemu-io -f raw -c "write -q -P 7 0 4k" "$0"; exit 3' '{uri}' 2>first.log
[ $? = 3 ] || broken "the first job"
if [ "$CONTROL" = 1 ]; then echo '#!/bin/sh'; else echo '#!/no/such/shell'; fi >job; chmod +x job
"$SB" run a --data n1 --vm j --resume -- ./job 2>run.log
qemu-io -r -f raw -c "read -q -P 7 0 4k" "$("$SB" detach j --keep --data n1 2>/dev/null)" || wrong "the disk is lost"
grep "in trouble" run.log && wrong "run says that the disk is lost, and it is kept"
right "no false trouble"
