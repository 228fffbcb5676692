#!/usr/bin/env bash
# N760: Promise 4. One origin is in the hosts' site and the other 120 ms away. The near one crawls at 2 Mb/s, and still answers pings.
# Eleven guests of one host each have 16 reads of 256 KiB in flight. The control kills the near origin instead. Needs /dev/net/tun.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
near, disks = near_and_far_origin()
near.kill() if CONTROL else limit(0, "2mbit", inward=False)
judge(*load(own_shares(disks, 256), 6))
PY
