#!/usr/bin/env bash
# N3080: Promise 4. A second into the load, one host, a whole rack and a whole site lose their paths to the origins, and to nobody else.
# The rack's reads took 10 s, and the site's hung. Each of the twelve guests reads 3 MB/s, with at most 16 reads of 256 KiB in flight.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
two_origins(512); hosts = linked_hosts(12, lambda i: (i - 10) // 4, "128MiB", "64MiB", site=lambda i: "far" if i >= 18 else "")
disks, cut, origins = [Disk("rc1", "vm", f"n{i}") for i in hosts], ", ".join(map(ip, hosts[3:])), f"{ip(0)}, {ip(1)}"
def lose_paths():
    rules = "; ".join(f"add rule ip f c ip saddr {{ {a} }} ip daddr {{ {b} }} drop" for a, b in ((cut, origins), (origins, cut)))
    sh(f"nft 'add table ip f; add chain ip f c {{ type filter hook forward priority 0; }}; {rules}'")
if not CONTROL: threading.Timer(1, lose_paths).start()
judge(*load(own_orders(disks, 512), 10, rate=3e6))
PY
