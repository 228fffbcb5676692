#!/bin/bash
# C10 (known bug X4): a new host reaches only origin B, while A is down, and keeps a disk. Then the host is off, B is restored from a backup
# that has every name, and gc frees the disk's removed image. Cause: only B's disk knew of the host, and the restore looks like a restart
# (journal/bugs/X4-lost-origin-knew-a-host.md).
# CONTROL=1 lets A see the host once, before the image is published. Needs qemu-img.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26460
set -u
SRC=${SRC:-$PWD} SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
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
farm $A $B; origin A; origin B; pub rc0; export SWARMBOOT_DATA=$W/n1; slow=(--read-patience 3s --background-rate 64KiB)
[ $CONTROL = 1 ] && { node 1; sleep 2; stop 1; sleep 1; }
SIZE=16M pub rc1; stop A B; cp -a sB backup; origin B; node 1 "${slow[@]}"
"$SB" attach rc1 --vm job >/dev/null 2>&1 && uri=$("$SB" detach job --keep) || broken attach; stop 1 B
rm -r sB; mv backup sB; origin A; origin B; await 10 "$SB" rm rc1 || broken rm
"$SB" gc >gc.log 2>&1; node 1 "${slow[@]}"
same rc1.raw "$uri" 2>read.log && right "the kept disk is whole"
wrong "gc freed the image of a kept disk: $(cat read.log)"
