# shellcheck shell=bash
# The start of the scripts that are written in Bash: a folder, a key, daemons and verdicts. A script sets PORT first.
set -u
SRC=${SRC:-$PWD} SB=$(realpath "${1:?path of swarmboot}") CONTROL=${CONTROL:-0}
W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbr.XXXXXX"); cd "$W" || exit 2; declare -A PID
# Only live jobs are killed, since the ID of an ended one may by now belong to another process.
cleanup() { kill -9 $(jobs -pr); wait; cd /; for m in "$W"/fs*; do umount -l "$m"; done; rm -rf "$W"; }
trap 'cleanup 2>/dev/null' EXIT
broken() { echo "BROKEN: $*"; tail -n 4 ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + $1)); shift; until "$@" >/dev/null 2>&1; do [ $SECONDS -lt $end ] || return 1; sleep .1; done; }
listens() { : <>"/dev/tcp/${1/://}"; }
A=127.0.0.1:$PORT B=127.0.0.1:$((PORT + 1)) C=127.0.0.1:$((PORT + 2)) D=127.0.0.1:$((PORT + 3))
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
# farm ADDR... writes the config file. origin A starts the one at $A on the folder sA, and node 1 a node on n1. BIN picks their release.
farm() { local l; l=$(printf '"%s",' "$@"); printf 'origins = [%s]\nto = [%s]\n[origin]\npeers = [%s]\n' "$l" "$l" "$l" >sb.toml; }
origin() { "${BIN:-$SB}" origin --listen "${!1}" --store "s$1" "${@:2}" 2>>"$1.log" & PID[$1]=$!; await 10 listens "${!1}" || broken "origin $1"; }
# witnessed ADDR... is farm with a witness, which it starts on the folder sV.
witnessed() { V=127.0.0.2:$PORT; farm "$@"; sed -i "s/^peers = \[/&\"$V\",/" sb.toml
  "$SB" witness --listen "$V" --store sV --peers "$(IFS=,; echo "$V,$*")" 2>>V.log & PID[V]=$!; await 10 listens "$V" || broken witness; }
node() { "${BIN:-$SB}" node --listen "127.0.0.1:$((PORT + 4 + $1))" --data "n$1" --memory 128MiB "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 10 "${BIN:-$SB}" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}" 2>/dev/null; unset "PID[$p]"; done; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"
  await 10 "${BIN:-$SB}" publish "$1.raw" --format raw --name "$1" "${@:2}" || broken "publish $1"; }
exits() { local want=$1 code; "$SB" "${@:2}" >said 2>&1; code=$?; [ $code = "$want" ] || wrong "${*:2} exited $code, and not $want: $(cat said)"; }
same() { timeout 30 qemu-img compare -q -f raw -F raw "$1" "$2"; }
: >sb.toml; "$SB" keygen --out k >/dev/null 2>&1 || broken keygen
release() { # sets OLD to the program of an earlier release, which it builds unless SWARMBOOT_OLD names it
  OLD=${SWARMBOOT_OLD:-$W/old}
  [ -x "$OLD" ] || { mkdir src; git -C "$SRC" archive "$1" | tar x -C src && (cd src && go build -trimpath -o "$OLD" ./cmd/swarmboot); } || broken "building $1"
}
