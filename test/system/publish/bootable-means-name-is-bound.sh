#!/usr/bin/env bash
# N1576: Promise 6 (S1, I1): once `publish` says bootable, the name attaches, and stands for those bytes for ever.
# One origin falls silent as `publish --early --min-origins 1` starts, here while that waits for the other's gc. The publish goes on, and
# prints `bootable NAME@DIGEST` without binding the name. `attach` says "not found", and if the publisher dies, other bytes can get the name.
# Cause: upload/upload.go, Start, drops the error of its lookup and leaves `staged` false. upload/stages.go, Finish, takes that to mean
# that an earlier try has bound the name. The lookup goes to the origin that answered first, so this tries several times.
. "${LIB:?}/preamble.bash"
. "$LIB/stages.bash"
POLL=.05 MEMORY=256MiB

witnessed $A $B; origin A; origin B; node 1
head -c 1M /dev/urandom >rc0.raw
pub rc0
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
  said=$(grep '^bootable' $name.log) || { SIG=KILL stop $name; fast; continue; }
  attach=$("$SB" attach $name --vm v$n --data n1 2>&1); code=$?
  SIG=KILL stop $name; fast
  other=$("$SB" publish rc0.raw --format raw --name $name 2>other.log) && wrong "publish said \"$said\", and the name then went to $other.
In between, attach exited $code: $attach"
  [ $code = 1 ] && wrong "publish said \"$said\", and attach then said: $attach"
done
right "each name was bound when it was called bootable"
