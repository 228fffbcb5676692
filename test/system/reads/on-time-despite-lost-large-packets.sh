#!/usr/bin/env bash
# N1104: Promise 4. One origin and two idle hosts of 20 lose their large packets, as behind a wrong MTU. The other origin is sound, and no link has a limit.
# The worst read on healthy hosts takes 1 to 1.9 s, and more on busy cores. The control cuts the same machines off whole.
# Suspected cause: until it is suspect, a relay that can get no piece says that it is at work. A read then waits for a hedge for each index page, and again for its pieces.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
two_origins(512); hosts = linked_hosts(20, lambda i: i % 2, "128MiB", "16MiB")
who, large = "{ " + ", ".join(map(ip, (0, *hosts[18:]))) + " }", "" if CONTROL else "meta length gt 1200"
sh(f"nft 'add table ip f; add chain ip f c {{ type filter hook forward priority 0; }}; add rule ip f c ip saddr {who} {large} drop; add rule ip f c ip daddr {who} {large} drop'")
judge(*load(own_shares([Disk("rc1", "vm", f"n{i}") for i in hosts[:12]], 512), 8, rate=5e6))
PY
