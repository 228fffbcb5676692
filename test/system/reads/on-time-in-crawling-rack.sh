#!/usr/bin/env bash
# X187: Promise 4. In a farm of 30, one origin and three hosts of a rack of four crawl at 2 Mb/s. The fourth has eight guests, and just 5 MB/s
# for each. A few of their reads take just over 2 s. In the control nothing crawls.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
two_origins(768); linked_hosts(30, lambda i: (i - 10) // 4, "256MiB", "64MiB"); disks = [Disk("rc1", f"vm{k}", "n10") for k in range(8)]
limit(10, os.environ.get("RATE", "320mbit"))
for i in () if CONTROL else (0, 11, 12, 13): limit(i, "2mbit")
judge(*load(own_shares(disks, 768), 12))
PY
