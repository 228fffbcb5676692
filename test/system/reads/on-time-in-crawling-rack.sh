#!/bin/bash
# X187: Promise 4. In a farm of 30, one origin and three hosts of a rack of four crawl at 2 Mb/s. The fourth has eight guests, and just 5 MB/s
# for each. A few of their reads take just over 2 s. In the control nothing crawls.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../lib/reads.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
sh(f"mount -t tmpfs none {W} && cp k {W}"); mounts.append(W); os.chdir(W)  # no disk has a part in it
two_origins(768); linked_hosts(30, lambda i: (i - 10) // 4, "256MiB", "64MiB"); disks = [Disk("rc1", f"vm{k}", "n10") for k in range(8)]
limit(10, os.environ.get("RATE", "320mbit"))
for i in () if CONTROL else (0, 11, 12, 13): limit(i, "2mbit")
judge(*load(own_shares(disks, 768), 12))
PY
