#!/usr/bin/env bash
# X121: a job with its own PID namespace passed with a guest left outside, if that used a file from before the job, or if the node was restarting.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
. "$LIB/file.bash"
job() {
  rm -f uri go
  unshare --pid --fork --mount-proc "$SB" run rc1 --data n1 "$@" -- sh -c 'echo "$SWARMBOOT_URI" >uri; until [ -e go ]; do sleep .1; done; rm go' >job.log 2>&1 & job=$!
  await 30 test -s uri || broken "the job"
}
fails() { wait $job && wrong "the job passed $1"; grep -q 'has not passed' job.log || broken "the job"; }
job --vm vm --resume
exec 3<>fs.raw; echo guest >&3; touch go; fails "while its file was open"; exec 3>&-

job --vm other
stdbuf -oL qemu-io -f raw -c 'write 0 64k' -c 'sleep 200000' "$(cat uri)" >guest.log 2>&1 &
await 30 grep -q wrote guest.log || broken "the guest"
stop 1; touch go; await 30 test ! -e go || broken "the job's end"
await 30 grep -q 'waiting for the node' job.log || broken "run does not wait"
node 1; fails "during the node's restart"
right "both jobs have failed"
