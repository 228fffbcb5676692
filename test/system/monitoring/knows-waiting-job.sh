#!/usr/bin/env bash
# X153: `farm --vm` does not know a job that waits for its image. CONTROL=1 publishes the image.
. "${LIB:?}/preamble.bash"
farm "$A"; origin A; node 1
"$SB" attach rc1 --vm job --wait 5m --data n1 >/dev/null 2>job.log &
await 20 grep -q 'waiting for the image' job.log || broken "the job"
[ "$CONTROL" != 1 ] || pub rc1
await 10 "$SB" farm --vm job || wrong "the farm does not know the job"
[ "$CONTROL" = 1 ] || pub rc1
attached() { "$SB" farm --vm job --json | jq -e 'length == 1 and (.[0].awaiting | not)'; }
await 20 attached || wrong "the job still counts as waiting"
right "the farm knows the job"
