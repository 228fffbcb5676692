#!/usr/bin/env bash
# N1620: L16: with --wait, a job starts as soon as its image can be booted, and exits 75 when the time runs out.
# A job waits 90 s for two images. The --early publish of the first is cut off, and repeated 15 s after the second has come.
# By then the job has exited 75, with over a minute of its wait left. A tag that cannot be confirmed for 10 s ends a wait likewise.
# Cause: node/disks/images.go, awaitImages, waits once for a hint. The lookup that follows gets 10 s, and its failure never resumes the wait.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05 MEMORY=256MiB

farm $A $B; origin A; origin B; node 1
head -c 1M /dev/urandom >rc0.raw; head -c 40M /dev/urandom >rc1.raw; head -c 1M /dev/urandom >data1.raw
pub rc0
{ began=$SECONDS; "$SB" run rc1 --disk data=data1 --wait 90s --data n1 -- true >job.log 2>&1; echo "$? $((SECONDS - began))" >job.end; } & PID[job]=$!
await 10 grep -q "waiting for an image" n1.log || broken "the job does not wait"
if [ "$CONTROL" != 1 ]; then
  slow 40mbit; start rc1 rc1.raw --format raw --early; await 30 bootable rc1 || broken "publish rc1"
  sleep 1.5; SIG=KILL stop rc1; fast; sleep 1
  [ "$(stage rc1)" = bootable ] || broken "rc1 was not caught between its stages"
fi
"$SB" publish data1.raw --format raw --name data1 >data1.log 2>&1 || broken "publish data1"
sleep 15
"$SB" publish rc1.raw --format raw --name rc1 --early >rc1.log 2>&1 || broken "the repeat"
wait "${PID[job]}"; read -r code took <job.end
[ "$code" = 0 ] && right "the job ran after $took s"
[ "$took" -ge 89 ] && broken "the set-up took all of the wait"
wrong "the job exited $code after $took of its 90 s, and both images were published in time: $(cat job.log)"
