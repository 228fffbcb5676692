#!/usr/bin/env bash
# N861: Promise 4. One origin is back with an empty disk. The other's link alone gives each of eight guests 4.3 MB/s, where the rule asks for 4.2, and no other
# program uses it. The empty origin's copy must yield to them. The control leaves that origin stopped.
# CONTROL=1 leaves the trigger out.
# Timed.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
two_origins(512); hosts = linked_hosts(12, lambda i: i % 2, "128MiB", "16MiB"); disks = [Disk("rc1", "vm", f"n{i}") for i in hosts[:8]]
lost = next(p for p in procs if "s1" in p.args); lost.kill(); lost.wait(); shutil.rmtree("s1")
for i in 0, 1: sh(f"{' '.join(ns[i])} tc qdisc replace dev eth0 root tbf rate 275mbit burst 64k latency 50ms")
if not CONTROL: daemon("o1", *lost.args[3:], prefix=ns[1])
time.sleep(1); judge(*load(own_shares(disks, 512), 10))
PY
