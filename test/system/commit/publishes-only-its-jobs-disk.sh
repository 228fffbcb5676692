#!/bin/bash
# N1501: L17, L18, W1: `run --commit` publishes the passed job's disk, or else keeps it and fails.
# An `attach --fresh` of the same VM name, repeated while it exits 75, gets in between the job's end and its commit. `run` then
# publishes that other disk under the job's name, moves the tag and exits 0. The job's own writes are gone.
# Cause: cli/run.go end gives up the hold (detach with keep) first, and cli/run_commit.go commitKept commits by VM name, never checking kept.ID.
# CONTROL=1 attaches only after the run has ended. Needs qemu-io.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
set -u
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount "$0" "$@"
ip link set lo up || exit 2
export SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2
trap '{ kill -9 $(jobs -pr); wait; cd /; rm -rf "$W"; } 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .02; done; }
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
A=127.0.0.1:7400
printf 'origins = ["%s"]\nto = ["%s"]\n[origin]\npeers = ["%s"]\n' $A $A $A >sb.toml
"$SB" keygen --out k >/dev/null 2>&1 || broken keygen
"$SB" origin --listen $A --store s 2>>origin.log &
head -c 4M /dev/urandom >rc1.raw
await 10 "$SB" publish rc1.raw --format raw --name rc1 || broken publish
node() { "$SB" node --listen 127.0.0.1:7405 --data n --memory 256MiB 2>>node.log & NODE=$!; await 10 "$SB" status --data n || broken node; }
node
cat >job.sh <<'END'
qemu-io -f raw -t unsafe -c 'write -P 0x5a 0 100M' "$SWARMBOOT_URI" && touch written && sleep .2
END
for i in 1 2 3 4 5 6; do
  rm -f written out.raw
  "$SB" run rc1 --data n --vm b$i --size 200MiB --commit new$i --tag latest -- sh job.sh >job.log 2>&1 & RUN=$!
  await 20 test -e written || broken "the job"
  [ "$CONTROL" = 1 ] && { wait $RUN; code=$?; }
  await 30 "$SB" attach rc1 --data n --vm b$i --size 200MiB --fresh || broken "the next attach"
  [ "$CONTROL" = 1 ] || { wait $RUN; code=$?; }
  if [ $code = 0 ]; then
    "$SB" export new$i out.raw >export.log 2>&1 || broken export
    qemu-io -r -f raw -c 'read -P 0x5a 0 100M' out.raw >/dev/null ||
      wrong "try $i: run --commit exited 0, and its image lacks the job's writes$(cmp -s -n 4194304 out.raw rc1.raw && echo ": it is the next attach's clean disk")"
  else
    [ "$CONTROL" = 0 ] || broken "the commit"
  fi
  "$SB" detach b$i --data n >/dev/null 2>&1
done
right "each image has its job's writes"
