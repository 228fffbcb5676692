#!/bin/bash
# N1576: Promise 6 (S1, I1): once `publish` says bootable, the name attaches, and stands for those bytes for ever.
# One origin falls silent as `publish --early --min-origins 1` starts, here while that waits for the other's gc. The publish goes on, and
# prints `bootable NAME@DIGEST` without binding the name. `attach` says "not found", and if the publisher dies, other bytes can get the name.
# Cause: upload/upload.go, Start, drops the error of its lookup and leaves `staged` false. upload/stages.go, Finish, takes that to mean
# that an earlier try has bound the name. The lookup goes to the origin that answered first, so this tries several times.
. "$(dirname "$0")/../lib/start-stages.bash"
node() { "$SB" node --listen 127.0.0.1:7010 --data n --memory 256MiB "$@" 2>>n.log & PID[n]=$!; await 10 "$SB" status --data n || broken node; }
end() { kill -9 "${PID[$1]}"; wait "${PID[$1]}"; } 2>/dev/null
# start NAME ARG... publishes in the background.
start() { : >"$1.log"; "$SB" publish --name "$@" >"$1.out" 2>"$1.log" & PID[$1]=$!; }
bootable() { grep -q '^bootable' "$1.log"; }
slow() { tc qdisc replace dev lo root tbf rate "$1" burst 256kb latency 100ms || broken tc; }; fast() { tc qdisc del dev lo root; }

V=127.0.0.1:7009; PEERS=$A,$B,$V; "$SB" witness --listen $V --store sV --peers $PEERS 2>>V.log &
origin A; origin B; node
head -c 1M /dev/urandom >rc0.raw
await 20 "$SB" publish rc0.raw --format raw --name rc0 || broken "publish rc0"
# B is the slower to answer.
strace -f -o /dev/null -p "${PID[B]}" -e trace=write -e inject=write:delay_enter=5ms 2>strace.log &
sleep 6; exec {lock}<sB/packs
for ((n = 1; n <= 5 && SECONDS < 75; n++)); do
  name=rc$n; head -c 60M /dev/urandom >rc.raw; slow 40mbit
  flock -x $lock # as a gc does
  start $name rc.raw --format raw --early --min-origins 1; sleep 1.5
  [ "$CONTROL" = 1 ] || kill -STOP "${PID[A]}"
  flock -u $lock
  over() { bootable $name || ! kill -0 "${PID[$name]}"; }; await 25 over
  kill -CONT "${PID[A]}"; sleep 2
  said=$(grep '^bootable' $name.log) || { end $name; fast; continue; }
  attach=$("$SB" attach $name --vm v$n --data n 2>&1); code=$?
  end $name; fast
  other=$("$SB" publish rc0.raw --format raw --name $name 2>other.log) && wrong "publish said \"$said\", and the name then went to $other.
In between, attach exited $code: $attach"
  [ $code = 1 ] && wrong "publish said \"$said\", and attach then said: $attach"
done
right "each name was bound when it was called bootable"
