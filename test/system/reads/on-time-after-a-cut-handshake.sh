#!/usr/bin/env bash
# N3081: Promise 4. For 8.5 s the only origin takes connections, but all data to it is lost, so the host's new link stands still in its handshake.
# Once the path is back, the read that waits must not sit out TCP's back-off, or the handshake's 12 s. CONTROL=1 loses the connections' packets too.
# Timed.
. "${LIB:?}/preamble.bash"
in_python reads.py <<'PY'
lone_origin(); image("rc1", 64); node(0); until(lambda: status("n0").get("members") == 1); disk = Disk("rc1", "vm", "n0")
data = "" if CONTROL else "meta length gt 80"
sh(f"nft 'add table ip f; add chain ip f c {{ type filter hook input priority 0; }}; add rule ip f c tcp dport 23190 {data} drop'")
mended = []
def mend(): sh("nft delete table ip f"); mended.append(time.time())
timer = threading.Timer(8.5, mend); timer.start()
_, nap = load([(disk, shuffled(64, 0)[:1])], 1, depth=1); ended = time.time(); timer.join()
if ended < mended[0] - 1: broken("the read did not need the origin")
judge([(ended - mended[0], 0)], nap, " after the path was back")
PY
