#!/usr/bin/env bash
# N862: Promise 4. One origin is in the hosts' site and the other 120 ms away. The near one is back with an empty disk, so it refuses promptly while the pieces
# come from afar. Eleven guests of one host each have 16 reads of 256 KiB in flight. The control leaves the near origin stopped. Needs /dev/net/tun.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
near, disks = near_and_far_origin()
near.kill(); near.wait(); shutil.rmtree("s0")
if not CONTROL: daemon("o0", *near.args[3:], prefix=ns[0])
time.sleep(3); judge(*load(own_shares(disks, 256), 6))
PY
