#!/usr/bin/env bash
# N863: R7, and promise 4 (a farm that is short of bandwidth adds nothing to its own load): N763's symptom at half of its rate. 96 guests on 96 hosts, in racks
# of eight, miss the same 8 MiB at once, and each origin has 4 Mb/s. The origins send it 1.6 to 5.3 times. The count ends after 16 s, where 9 would do.
# Suspected cause: witnessMemory and queueMemory (internal/swarm/sched) are fixed times. Once pieces come more seldom than that, a host knows of no queue,
# and asks for second copies, which make pieces rarer still. 0.3.0 has it already at 8 Mb/s. The control has 12 Mb/s.
# CONTROL=1 leaves the trigger out.
# Open bug.
# Shows only sometimes.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
in_memory()
MB, H = 8, int(os.environ.get("H", 96)); two_origins(MB); hosts = linked_hosts(H, lambda i: (i - 10) // 8, "128MiB"); time.sleep(2)
for i in 0, 1: limit(i, "12mbit" if CONTROL else "4mbit", inward=False)
def count():
    copies = sum(status(f"n{i}")["from_origins"] for i in hosts) / (MB << 20); text = f"the origins have sent the image {copies:.2f} times"
    wrong(text) if copies > 1.5 else right(text)
guests = [(Disk("rc1", "vm", f"n{i}"), shuffled(MB, 0)) for i in hosts]
boot = threading.Thread(target=load, args=(guests, 200), daemon=True); boot.start(); boot.join(16); count()
PY
