#!/usr/bin/env bash
# X31: B5, R3. A guest has twice the link that the sizing rule asks for, but keeps 128 reads of 256 KiB in flight. They take over 2 s, since the link
# needs longer than that for their bytes. In the control it keeps 16.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
lone_origin(); image("rc1", 256)
node(0); until(lambda: status("n0").get("members") == 1); disk = Disk("rc1", "vm", "n0")
sh("ip link set lo mtu 1500; tc qdisc replace dev lo root tbf rate 80mbit burst 64k latency 20ms")
judge(*load(own_shares([disk], 256), 6, depth=16 if CONTROL else 128))
PY
