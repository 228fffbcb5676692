#!/bin/bash
# N1620: L16: with --wait, a job starts as soon as its image can be booted, and exits 75 when the time runs out.
# A job waits 90 s for two images. The --early publish of the first is cut off, and repeated 15 s after the second has come.
# By then the job has exited 75, with over a minute of its wait left. A tag that cannot be confirmed for 10 s ends a wait likewise.
# Cause: node/disks/images.go, awaitImages, waits once for a hint. The lookup that follows gets 10 s, and its failure never resumes the wait.
. "$(dirname "$0")/../lib/start-stages.bash"
node() { "$SB" node --listen 127.0.0.1:7010 --data n --memory 256MiB "$@" 2>>n.log & PID[n]=$!; await 10 "$SB" status --data n || broken node; }
end() { kill -9 "${PID[$1]}"; wait "${PID[$1]}"; } 2>/dev/null
stage() { "$SB" images --json 2>/dev/null | jq -r --arg n "$1" '.. | objects | select(.name? == $n and has("stage")) | .stage'; }
# start NAME ARG... publishes in the background.
start() { : >"$1.log"; "$SB" publish --name "$@" >"$1.out" 2>"$1.log" & PID[$1]=$!; }
bootable() { grep -q '^bootable' "$1.log"; }
slow() { tc qdisc replace dev lo root tbf rate "$1" burst 256kb latency 100ms || broken tc; }; fast() { tc qdisc del dev lo root; }

origin A; origin B; node
head -c 1M /dev/urandom >rc0.raw; head -c 40M /dev/urandom >rc1.raw; head -c 1M /dev/urandom >data1.raw
await 20 "$SB" publish rc0.raw --format raw --name rc0 || broken "publish rc0"
{ began=$SECONDS; "$SB" run rc1 --disk data=data1 --wait 90s --data n -- true >job.log 2>&1; echo "$? $((SECONDS - began))" >job.end; } & PID[job]=$!
await 10 grep -q "waiting for an image" n.log || broken "the job does not wait"
if [ "$CONTROL" != 1 ]; then
  slow 40mbit; start rc1 rc1.raw --format raw --early; await 30 bootable rc1 || broken "publish rc1"
  sleep 1.5; end rc1; fast; sleep 1
  [ "$(stage rc1)" = bootable ] || broken "rc1 was not caught between its stages"
fi
"$SB" publish data1.raw --format raw --name data1 >data1.log 2>&1 || broken "publish data1"
sleep 15
"$SB" publish rc1.raw --format raw --name rc1 --early >rc1.log 2>&1 || broken "the repeat"
wait "${PID[job]}"; read -r code took <job.end
[ "$code" = 0 ] && right "the job ran after $took s"
[ "$took" -ge 89 ] && broken "the set-up took all of the wait"
wrong "the job exited $code after $took of its 90 s, and both images were published in time: $(cat job.log)"
