#!/usr/bin/env bash
# N2163, docs/hosts.md: a job's processes end at once if `run` is killed.
# A job that has resumed an attached disk is killed. Its file stays mounted, with two processes, and the VM's `attach --socket` is refused.
# Cause: the file's server ended only with the disk.
# CONTROL=1 sends TERM.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
exits 0 attach rc1 --vm vm --socket vm.sock
"$SB" run rc1 --vm vm --resume --file disk -- sh -c 'touch started; sleep 600' 2>run.log & job=$!
await 20 test -e started || broken "the job"
if [ "$CONTROL" = 1 ]; then kill $job; else kill -9 $job; fi; wait $job 2>/dev/null
await 10 test ! -e disk || { "$SB" attach rc1 --vm vm --resume --socket vm.sock; "$SB" detach vm; wrong "the job's file is still there"; }
await 10 "$SB" attach rc1 --vm vm --resume --socket vm.sock || wrong "the VM cannot be attached again"
right "the file has gone with its job"
