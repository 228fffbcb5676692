#!/bin/bash
# Promise 6. Whoever holds a node key can speak under another host's ID, which `gc` prints, and say that it has released a removed image.
# gc then frees the image under that host's disk. Cause: all hosts share one key, and nothing else proves an ID (origin/catalog/hosts.go).
# CONTROL=1 leaves the false statement out. Needs curl, jq and Python.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
PORT=26540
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
farm $A; origin A; pub rc1; pub rc2; node 1; export SWARMBOOT_DATA=$W/n1
"$SB" attach rc1 --vm guest >/dev/null && "$SB" keygen --from k --role node --out node.key >/dev/null || broken attach
sleep 2; stop 1; "$SB" rm rc1 >rm.log 2>&1 || broken rm
python3 - <<'PY' || broken "the key"
import base64, json
key = json.load(open("node.key"))
pem = lambda kind, der: f"-----BEGIN {kind}-----\n{base64.encodebytes(der).decode()}-----END {kind}-----\n"
open("node.pem", "w").write(pem("CERTIFICATE", base64.b64decode(key["certificate"])) +
    pem("PRIVATE KEY", bytes.fromhex("302e020100300506032b657004220420") + base64.b64decode(key["secret"])))
PY
id=$("$SB" gc --json 2>/dev/null | jq -r '[.. | .id? // empty][0]'); farm=$(jq -r '[.. | .farm? // empty][0]' n1/host.json); [ "$id" != null ] || broken "gc names no host"
statement="{\"id\":\"$id\",\"addr\":\"127.0.0.1:$((PORT + 5))\",\"version\":4000000000000000000,\"trail\":[1],\"released\":[\"rc1\"],\"farm\":\"$farm\"}"
[ "$CONTROL" = 1 ] || curl -sSk --noproxy '*' --http2 --cert node.pem -H 'Swarmboot-Version: 2' "https://$A/resolve" -d "{\"name\":\"rc2\",\"by\":$statement}" >curl.log 2>&1
"$SB" gc >gc.log 2>&1 || broken gc
[ -e sA/images/rc1.json ] && right "the image stays"
wrong "gc has freed the image under a disk: $(cat gc.log)"
