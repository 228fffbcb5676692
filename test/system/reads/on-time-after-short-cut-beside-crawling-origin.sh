#!/usr/bin/env bash
# N1106: Promise 4. On a farm of one host, one origin is down to 2 Mb/s. The other is cut off for 3.5 s, and comes back. Reads that begin 0.2 s later
# must not wait for TCP's back-off. The control leaves the first origin at full speed.
# CONTROL=1 leaves the trigger out.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
E = os.environ.get
two_origins(256); hosts = linked_hosts(int(E("H", 1)), lambda i: i % 2, "128MiB", "16MiB")
*early, late = own_shares([Disk("rc1", f"vm{k}", f"n{i}") for k, i in enumerate([*hosts[:4], 10])], 256)
late[0].read(0, 4096)
if not CONTROL: sh(f"{' '.join(ns[1])} tc qdisc replace dev eth0 root tbf rate 2mbit burst 16k latency 300ms")
threading.Thread(target=lambda: load(early, 25, depth=8, rate=3e6), daemon=True).start(); time.sleep(2)
sh(f"nft 'add table ip f; add chain ip f c {{ type filter hook forward priority 0; }}; add rule ip f c ip saddr {ip(0)} drop; add rule ip f c ip daddr {ip(0)} drop'")
time.sleep(float(E("FOR", 3.5))); sh("nft flush ruleset"); time.sleep(.2)
judge(*load([late], 2, rate=5e6))
PY
