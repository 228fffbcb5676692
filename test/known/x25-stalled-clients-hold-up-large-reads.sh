#!/bin/bash
# Under --memory 128M, the clients of two disks ask for reads of 4 MiB and take no reply. A third disk's read of 4 MiB then waits for as long as they do.
# Cause: a request over its disk's share waits for the host's `oversize` pool (internal/disk/device/budget.go), which unread replies hold.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 reads 256 KiB instead.
PORT=28060
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=()
cleanup() { kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 64M /dev/urandom | "$SB" publish - --format raw --size 64M --name rc1 --to $O >/dev/null 2>&1 || exit 2
"$SB" node --listen 127.0.0.1:$((PORT + 1)) --data n --memory 128M --no-keep-awake 2>node.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" status --data n >/dev/null 2>&1 && break; sleep .1; done
for vm in a b c; do "$SB" attach rc1 --vm $vm --data n --json >$vm.json || exit 2; done
python3 - <<'PY'
import json, os, socket, struct, sys, time
sys.excepthook = lambda *e: (print("set-up failed:", e[1], flush=True), os._exit(2))
def connect(vm):
    s = socket.socket(socket.AF_UNIX); s.connect(json.load(open(vm + ".json"))["socket"])
    s.recv(18, socket.MSG_WAITALL); s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0)); s.recv(10, socket.MSG_WAITALL)
    return s
def ask(s, length): s.sendall(struct.pack(">IHHQQI", 0x25609513, 0, 0, 0, 0, length))
a, b, c = map(connect, "abc")
for s in [a, b] * 8: ask(s, 4 << 20)
time.sleep(2); c.settimeout(10); ask(c, 256 << 10 if os.environ.get("CONTROL") == "1" else 4 << 20)
try: assert c.recv(16)
except TimeoutError: print("WRONG: the read has waited 10 s for other guests' clients"); sys.exit(1)
PY
