#!/bin/bash
# N1505: L17, L11: `run --commit` refuses a disk that has been in trouble, unless it was only slow.
# A guest's write fails with ENOSPC, and the node is restarted (SIGTERM) before run's next look, which comes once a second. The failure
# is forgotten: `run` publishes the incomplete disk and exits 0.
# Cause: a disk's counts of failed requests live only in the node's memory, and cli/trouble.go watch only polls them.
# CONTROL=1 leaves out the restart. Needs qemu-io.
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
qemu-io -f raw -c 'write -P 0x5a 0 30M' -c 'write -P 0x5a 30M 30M' -c 'write -P 0x5a 60M 30M' "$SWARMBOOT_URI" >io.log 2>&1
touch written; until [ -e go ]; do sleep .05; done
END
for i in 1 2 3; do
  rm -f written go
  "$SB" run rc1 --data n --vm b$i --size 200MiB --overlay-limit 64MiB --commit new$i --json -- sh job.sh >job.json 2>job.log & RUN=$!
  await 20 test -e written && grep -q 'No space' io.log || broken "no write failed"
  [ "$CONTROL" = 1 ] || { kill $NODE; wait $NODE; node; }
  touch go
  wait $RUN && wrong "try $i: a write failed with ENOSPC, yet run exited 0 with $(tail -n 1 job.json | jq -c '{trouble,committed}')"
  "$SB" detach b$i --discard --data n >/dev/null 2>&1
done
right "the commit was refused"
