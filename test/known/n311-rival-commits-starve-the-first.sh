#!/bin/bash
# Shows only sometimes.
# Late, with no numbered promise: three commits of one stopped disk that is not kept, each repeated after exit 75 as the runbook advises. The one
# that has the disk hangs in its last call to the node while the others retry, and its lease keeps gc waiting. The third release does it too.
# Likely cause: Node.Changes (node/changes.go) waits in AwaitNone inside withVM, and the winner's Confirm needs the same VM's turn.
# It is a race, so a run can miss it. CONTROL=1 gives each commit its own disk.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27620
set -u
SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbr.XXXXXX"); cd "$W" || exit 2; declare -A PID
cleanup() { kill -9 "${PID[@]}"; wait; cd /; for m in "$W"/fs*; do umount -l "$m"; done; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
A=127.0.0.1:$PORT B=127.0.0.1:$((PORT + 1)) C=127.0.0.1:$((PORT + 2)) D=127.0.0.1:$((PORT + 3))
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
# farm ADDR... writes the config file. origin A starts the one at $A on the folder sA, and node 1 a node on n1. BIN picks their release.
farm() { local l; l=$(printf '"%s",' "$@"); printf 'origins = [%s]\nto = [%s]\n[origin]\npeers = [%s]\n' "$l" "$l" "$l" >sb.toml; }
origin() { "${BIN:-$SB}" origin --listen "${!1}" --store "s$1" "${@:2}" 2>>"$1.log" & PID[$1]=$!; await 10 listens "${!1}" || broken "origin $1"; }
node() { "${BIN:-$SB}" node --listen "127.0.0.1:$((PORT + 4 + $1))" --data "n$1" --memory 128MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 10 "${BIN:-$SB}" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}" 2>/dev/null; unset "PID[$p]"; done; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"
  await 10 "${BIN:-$SB}" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"; }
same() { timeout 30 qemu-img compare -q -f raw -F raw "$1" "$2"; }
: >sb.toml; "$SB" keygen --out k >/dev/null 2>&1 || broken keygen
farm $A $B; origin A; origin B; node 1; SIZE=2M pub rc1
for w in 1 2 3; do
  u=$("$SB" attach rc1 --vm g$w --data n1) && qemu-io -f raw -c 'write -P 7 0 64k' "$u" >/dev/null || broken attach
done
end=$((SECONDS + 25))
commits() { local i=0; while [ $SECONDS -lt $end ] && [ ! -e stuck ]; do
  timeout 12 "$SB" commit "$2" --data n1 --name "c$1-$((++i))" >"out$1" 2>&1
  case $? in 124) cp "out$1" stuck ;; 0) ;; *) sleep .3 ;; esac; done; }
for w in 1 2 3; do commits $w "g$([ "$CONTROL" = 1 ] && echo $w || echo 1)" & PID[w$w]=$!; done
wait "${PID[w1]}" "${PID[w2]}" "${PID[w3]}"
[ -e stuck ] || right "no commit took 12 s"
wrong "a commit of 64 KiB was still running after 12 s: $(tail -n 1 stuck)"
