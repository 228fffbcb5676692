#!/bin/bash
# Promises O5 and F4: after `drain`, running jobs finish, and `--wait` and `--leave` wait for them.
# The runbook's job, `run --commit-on-failure`, fails on a draining host. `drain --wait` says "the host is drained" while the job still
# uploads its disk, so the maintenance that follows kills the job, and no image is made. `drain --leave` exits 1 at the same moment,
# and tells the operator to discard that disk.
# Cause: `run` keeps its disk for the commit (internal/cli/run_commit.go), and Node.Drain (internal/node/drain.go) counts no kept
# disk, even one that is being committed. CONTROL=1 drains once the job has ended.
set -u
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
if [ -z "${W_INSIDE:-}" ]; then
  W_INSIDE=$(mktemp -d) || exit 2; export W_INSIDE; trap 'rm -rf "$W_INSIDE"' EXIT
  unshare --net --mount bash "$0" "$SB"; exit
fi
ip link set lo up && mount -t tmpfs none /dev/shm && cd "$W_INSIDE" || exit 2
W=$PWD BIN=$SB; declare -A PID
trap '{ kill -9 $(jobs -pr); wait; } 2>/dev/null' EXIT
A=127.0.0.1:7400 B=127.0.0.1:7401 C=127.0.0.1:7402 V=127.0.0.1:7403
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_KEEP_AWAKE=false XDG_CACHE_HOME=$W/cache; : >sb.toml
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >last.log 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
list() { local l; l=$(printf '"%s",' "$@"); echo "[${l%,}]"; }
member() { "$BIN" "$1" --listen "${!2}" --store "s$2" "${@:3}" 2>>"$2.log" & PID[$2]=$!; await 10 listens "${!2}" || broken "$1 $2"; }
node() { "$BIN" node --listen "127.0.0.1:$((7410 + $1))" --data "n$1" --memory 256MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 10 "$BIN" vms --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; done; for p; do wait "${PID[$p]}" 2>/dev/null; done; }
pub() { [ -e "$1.raw" ] || head -c 2M /dev/urandom >"$1.raw"; await 15 "$BIN" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"; }

"$SB" keygen --out k >/dev/null 2>&1 || broken keygen
echo "origins = $(list $A)" >sb.toml
member origin A; node 1; pub rc1; head -c 30M /dev/urandom >writes
"$SB" run rc1 --size 1GiB --data n1 --vm job --commit-on-failure failed-job -- \
  sh -c 'qemu-io -f raw -c "write -s writes 0 30M" "$SWARMBOOT_URI" && : >written; until [ -e go ]; do sleep .1; done; exit 3' &>job.log & job=$!
await 20 test -e written || broken "the job"
tc qdisc add dev lo root tbf rate 40mbit burst 256k latency 50ms || broken tc
[ "$CONTROL" = 1 ] && { : >go; wait $job; }
"$SB" drain 127.0.0.1:7411 --leave &>leave.out & leave=$!
"$SB" drain --wait --data n1 &>drain.log & drain=$!
sleep 1; : >go
wait $drain || broken "drain --wait"
"$SB" inspect failed-job &>/dev/null; made=$?
wait $leave; left=$?
wait $job; "$SB" inspect failed-job &>/dev/null || broken "the commit"
[ $made = 0 ] && [ $left = 0 ] || wrong "after drain --wait, inspect of the job's image exits $made; drain --leave exits $left: $(tail -n 1 leave.out)"
right "both drains ended after the job"
