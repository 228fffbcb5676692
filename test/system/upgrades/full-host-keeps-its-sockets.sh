#!/usr/bin/env bash
# N740: Guests keep running through an upgrade. A host of 0.3.0 has 12 kept disks and 8 guests, and no inodes left. Its upgraded node must
# serve every disk and take commands, so it may spend no inode on a disk before all the sockets are up.
# CONTROL=1 leaves the inodes free.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
NEW, SB = SB, release("352526e")
lone_origin(); image("a", 8)
sh("truncate -s 1G dev; mkfs.ext4 -q -N 2048 dev; mkdir fs; mount -o loop dev fs; mkdir fs/other")
def start(): return start_node_in("fs/n")
n = start(); until(lambda: status("fs/n"))
for i in range(12):
    d = Disk("a", f"failed{i}", "fs/n"); assert d.write(0, b"1" * 4096) == 0; d.s.close(); sb("detach", f"failed{i}", "--keep", "--data", "fs/n")
guests = [Disk("a", f"v{i}", "fs/n") for i in range(8)]
for d in guests: assert d.write(0, b"2" * 4096) == 0
time.sleep(1.5); sh("own fs")
try:
    for i in range(0 if CONTROL else 9999): open(f"fs/other/{i}", "w").close()
except OSError: pass
n.terminate(); n.wait(); SB = NEW; n = start(); within(30, lambda: n.poll() is not None or status("fs/n")); time.sleep(4)  # for a late refusal
if n.poll() is not None: wrong(f"the node exits {n.poll()}: " + sp.getoutput("tail -2 n.log"))
r = attempt("vms", "--data", "fs/n"); refused = sp.getoutput("grep 'refusing a disk' n.log")
wrong(f"vms exits {r.returncode}; {refused.count('refusing')} refused: {refused[-300:]}") if r.returncode or refused else right("every disk is served")
PY
