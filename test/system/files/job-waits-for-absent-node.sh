#!/usr/bin/env bash
# N2161, docs/hosts.md: at a job's end, `run` waits up to 15 s for a node that is restarting.
# A job closes its {file} and exits 0 while the node is down. `run` says that the file's server is a leftover, and exits 1.
# Cause: it went by the clients that it had last seen, among which was that server.
# CONTROL=1 has the node back before the job ends.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
mkfifo go
job() { # The sleep lets `run` see the file's server, without which the bug hides.
  "$SB" run rc1 --vm vm --file disk "$@" -- sh -c 'exec 3<>disk; echo done >&3; sleep 2; touch written; read -r _ <go' >run.log 2>&1 & job=$!
  await 20 rm written || broken "the job"
  stop 1
  [ "$CONTROL" != 1 ] || node 1
  echo >go
  [ "$CONTROL" = 1 ] || { await 20 grep -q 'waiting for the node' run.log || broken "run does not wait"; node 1; }
  wait $job || wrong "a sound job exited $?: $(cat run.log)"
}
job
job --commit rc2
right "the job has passed"
