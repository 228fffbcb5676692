#!/usr/bin/env bash
# X14: The count of reads that took over 2 s is wrong after a pause of the node. Eight reads that wait for nearly all of a pause of 4 s count as one,
# and so do eight that wait for its last 0.3 s. Cause: neither a Unix stream socket nor a virtqueue says when a request came, so timeInQueue
# (internal/node/boot/meter.go) charges a disk's first read with the whole pause.
# CONTROL=1 leaves the trigger out.
# Open bug.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("rc1", 1)
n = node(0); until(lambda: status("n0").get("origins")); d = Disk("rc1", "vm", "n0"); d.read(0, 1 << 20)
def counted(): return status("n0")["vms"][0]["activity"]["slow_reads"]
wrong = []
for sent in .1, 3.7:
    time.sleep(3); before = counted()
    if not CONTROL: n.send_signal(signal.SIGSTOP); threading.Timer(4, lambda: n.send_signal(signal.SIGCONT)).start()
    time.sleep(sent); began = time.time()
    for k in range(8): d.ask(0, k << 12, 4096)
    slow = sum(d.reply(4096) and time.time() - began > 2 for _ in range(8))
    if (got := counted() - before) != slow: wrong.append(f"{slow} reads took over 2 s, and the node counted {got}")
finish(*((1, "WRONG: " + "; ".join(wrong)) if wrong else (0, "the counts are right")))
PY
