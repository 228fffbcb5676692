#!/usr/bin/env bash
# X187: Promise 4. Either origin's link alone gives each of eight guests 4.3 MB/s, where the rule asks for 4.2. The origins are paused in turn,
# for 3 s with 1 s in between, and a rare read takes just over 2 s. The control pauses neither.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
import itertools
in_memory()
two_origins(768); disks = [Disk("rc1", "vm", f"n{i}") for i in linked_hosts(8, lambda i: i % 2, "128MiB", "16MiB")]
for i in 0, 1: sh(f"{' '.join(ns[i])} tc qdisc replace dev eth0 root tbf rate {os.environ.get('RATE', '275mbit')} burst 64k latency 50ms")
def pause_in_turn():
    for p in itertools.cycle([p for p in procs if "origin" in p.args]):
        time.sleep(1); p.send_signal(signal.SIGSTOP); time.sleep(3); p.send_signal(signal.SIGCONT)
if not CONTROL: threading.Thread(target=pause_in_turn, daemon=True).start()
judge(*load(own_shares(disks, 768), 12))
PY
