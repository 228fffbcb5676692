#!/bin/bash
# L3, L5, D2: a process that has yet to reconnect still uses its disk, and --ttl deletes only an unused disk.
# QEMU has a VM's two disks, and the node restarts. The guest uses its scratch disk, which is then unplugged, while its first disk is idle.
# The node now lists no client, so --ttl (or a plain `detach`, or --fresh) deletes the first disk under the running guest, with flushed writes.
# Cause: Pass.Leave (internal/node/clients/pass.go) clears a process's cutOff when it hangs up any one connection. A VM's disks share one set
# of clients, and QEMU reconnects each disk only when it next needs it.
# CONTROL=1 leaves the restart out. Needs QEMU.
# Usage: $0 PATH_TO_SWARMBOOT, as root.
[ -n "${INSIDE:-}" ] || INSIDE=1 exec unshare --net --mount bash "$0" "$(realpath "$1")"
ip link set lo up || exit 2
export SB=$1 CONTROL=${CONTROL:-0}
W=$(mktemp -d); cd "$W" || exit 2; declare -A PID
trap '{ fsfreeze -u "$W/fs"; kill -9 $(jobs -p); wait; cd /; umount -l "$W/fs"; rm -rf "$W"; } >/dev/null 2>&1' EXIT
mount -t tmpfs none /dev/shm || exit 2
: >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/key SWARMBOOT_MONITOR=off SWARMBOOT_ORIGINS=127.0.0.1:7000
broken() { echo "set-up failed: $*"; tail -n 3 said ./*.log; exit 2; }; wrong() { echo "WRONG: $*"; exit 1; }; right() { echo "right: $*"; exit 0; }
await() { local end=$((SECONDS + 25)); until "$@" >said 2>&1; do [ $SECONDS -lt $end ] || broken "$*"; sleep .1; done; }
origin() { "$SB" origin --listen "$SWARMBOOT_ORIGINS" --store store "$@" 2>>origin.log & PID[origin]=$!; await "$SB" images; }
node() { "$SB" node --listen "127.0.1.$1:7001" --data "n$1" --memory 256MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!; await "$SB" vms --data "n$1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}" 2>/dev/null; done; }
pub() { head -c "$2" /dev/urandom >"$1.raw"; await "$SB" publish "$1.raw" --format raw --name "$1" "${@:3}"; }
await "$SB" keygen --out key
origin; pub base 4M; node 1; await "$SB" status --data n1
"$SB" attach base --vm v --data n1 --disk scratch=blank:8M --ttl 8s --format blockdev >forms 2>said || broken attach
mapfile -t forms < <(grep -o '{.*}' forms); [ ${#forms[@]} = 2 ] || broken "forms: $(cat forms)"
qemu-system-x86_64 -m 32 -display none -nodefaults -S -blockdev "${forms[0]}" -blockdev "${forms[1]}" -qmp unix:qmp,server=on,wait=off >qemu.log 2>&1 & guest=$!
qmp() { timeout 20 python3 -c '
import socket, sys
s = socket.socket(socket.AF_UNIX); s.connect("qmp"); f = s.makefile(); f.readline()
for order in "{\"execute\":\"qmp_capabilities\"}", sys.argv[1]:
    s.send(order.encode()); line = f.readline(); assert "return" in line, line' "$1"; }
io() { qmp '{"execute":"human-monitor-command","arguments":{"command-line":"qemu-io '"$1"' \"'"$2"'\""}}'; }
await io disk 'write -f -P 7 0 64k'
"$SB" vms --data n1 --json | jq -e '.[0].written' >/dev/null || broken write
[ "$CONTROL" = 1 ] || { stop 1; node 1; }
io disk-scratch 'write -f -P 8 0 64k' && qmp '{"execute":"blockdev-del","arguments":{"node-name":"disk-scratch"}}' || broken unplug
sleep 11; kill -0 $guest || broken QEMU
[ -d n1/vms/v ] || wrong "QEMU still has its first disk, and the node has deleted it: $(grep expired n1.log)"
right "the disk is still there"
