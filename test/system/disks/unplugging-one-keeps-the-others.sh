#!/usr/bin/env bash
# N1705: L3, L5, D2: a process that has yet to reconnect still uses its disk, and --ttl deletes only an unused disk.
# QEMU has a VM's two disks, and the node restarts. The guest uses its scratch disk, which is then unplugged, while its first disk is idle.
# The node now lists no client, so --ttl (or a plain `detach`, or --fresh) deletes the first disk under the running guest, with flushed writes.
# Cause: Pass.Leave (internal/node/clients/pass.go) clears a process's cutOff when it hangs up any one connection. A VM's disks share one set
# of clients, and QEMU reconnects each disk only when it next needs it.
# CONTROL=1 leaves the restart out.
. "${LIB:?}/preamble.bash"
export SWARMBOOT_ORIGINS=$A SWARMBOOT_KEEP_AWAKE=false; MEMORY=256MiB PROBE=vms
origin A; SIZE=4M pub base; node 1; wait_for sb status --data n1
"$SB" attach base --vm v --data n1 --disk scratch=blank:8M --ttl 8s --format blockdev >forms 2>said || broken attach
mapfile -t forms < <(grep -o '{.*}' forms); [ ${#forms[@]} = 2 ] || broken "forms: $(cat forms)"
qemu-system-x86_64 -m 32 -display none -nodefaults -S -blockdev "${forms[0]}" -blockdev "${forms[1]}" -qmp unix:qmp,server=on,wait=off >qemu.log 2>&1 & guest=$!
qmp() { timeout 20 python3 -c '
import socket, sys
s = socket.socket(socket.AF_UNIX); s.connect("qmp"); f = s.makefile(); f.readline()
for order in "{\"execute\":\"qmp_capabilities\"}", sys.argv[1]:
    s.send(order.encode()); line = f.readline(); assert "return" in line, line' "$1"; }
io() { qmp '{"execute":"human-monitor-command","arguments":{"command-line":"qemu-io '"$1"' \"'"$2"'\""}}'; }
wait_for io disk 'write -f -P 7 0 64k'
"$SB" vms --data n1 --json | jq -e '.[0].written' >/dev/null || broken write
[ "$CONTROL" = 1 ] || { stop 1; node 1; }
io disk-scratch 'write -f -P 8 0 64k' && qmp '{"execute":"blockdev-del","arguments":{"node-name":"disk-scratch"}}' || broken unplug
sleep 11; kill -0 $guest || broken QEMU
[ -d n1/vms/v ] || wrong "QEMU still has its first disk, and the node has deleted it: $(grep expired n1.log)"
right "the disk is still there"
