#!/bin/bash
# Promise 3: A is upgraded, and B is down with the third release. `commit --min-origins 1` is accepted, is killed, and shows as (unfinished). Once B
# is back, any host reads the guest's writes. Cause: Replica.meet (origin/catalog/decide.go) sets `older` only for origins that answer, and B
# echoes the name without Unfinished, which Name.join takes for a finished commit. CONTROL=1 upgrades B before it comes back.
# Usage: $0 PATH_TO_SWARMBOOT, from the repository, or with SWARMBOOT_OLD set to a 352526e binary.
# Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=27710 SRC=${SRC:-$PWD}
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
OLD=${SWARMBOOT_OLD:-$W/old}
[ -x "$OLD" ] || { mkdir src; git -C "$SRC" archive 352526e | tar x -C src && (cd src && go build -trimpath -o "$OLD" ./cmd/swarmboot); } || broken "building 352526e"
# cut_off kills commits as soon as A's catalogue has their name, until one is left that nobody can attach. It sets name.
cut_off() {
  uri=$("${BIN:-$SB}" attach rc1 --vm v --data n1) && qemu-io -f raw -c 'write -P 7 0 64k' "$uri" >/dev/null || broken write
  for name in c1 c2 c3 c4 c5 c6; do
    timeout 20 python3 -c "
import os, sys
while sys.argv[1].encode() not in open('sA/catalog.json', 'rb').read(): pass
os.kill(int(open('pid').read()), 9)" "\"name\":\"$name\"" & sleep .3
    bash -c 'echo $$ >pid; exec "$@"' - "${BIN:-$SB}" commit v --name $name --data n1 "$@" >commit.log 2>&1; status=$?; wait $!; sleep 3
    [ $status != 0 ] && ! timeout 3 "${BIN:-$SB}" attach $name --vm "try-$name" --data n2 >/dev/null && return
  done 2>/dev/null
  broken "no commit was cut off in time"
}
judge() {
  uri=$("$SB" attach "$name" --vm peek --data n2 2>attach.log) || right "$(head -n 1 attach.log)"
  qemu-io -r -f raw -c 'read -P 7 0 64k' "$uri" >/dev/null && wrong "the commit exited $status and nobody could attach it. Now another host reads the guest's writes"
  broken "other bytes"
}
farm $A $B; BIN=$OLD; origin A; origin B; node 1; node 2; pub rc1
stop A; BIN=$SB; origin A; sleep 2; stop B
"$SB" attach rc1 --vm first --data n1 >/dev/null 2>&1 || broken attach
"$SB" commit first --name first --data n1 --min-origins 1 >first.log 2>&1 || { grep -q upgrade first.log && right "$(cat first.log)"; broken commit; }
cut_off --min-origins 1
[ "$CONTROL" = 1 ] || BIN=$OLD
origin B; sleep 4
judge
