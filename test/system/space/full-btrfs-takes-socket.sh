#!/usr/bin/env bash
# N425: W7 (a full host can still keep, detach and drain), L7. N301 again. Another program fills the data folder's btrfs, last with small files, and the node is restarted.
# It spends its whole reserve, cannot make its sockets, may refuse a sound disk, and takes no command until somebody makes room.
# The cause was that the reserve was only data blocks, and a socket or record on btrfs needs room for metadata, which has chunks of its own.
# CONTROL=1 leaves the room.
# Runs alone.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 8)
sh("truncate -s 1000M dev; mkfs.btrfs -q -K dev >/dev/null; mkdir fs; mount -o loop dev fs")
def start(): return start_node_in("fs/n")
n = start(); until(lambda: status("fs/n")); d = Disk("a", "v", "fs/n"); time.sleep(1.5)
for i in range(60): assert d.write(i % 8 << 20, os.urandom(1 << 20)) == 0
if not CONTROL: sh("fill fs; exec 2>/dev/null; mkdir fs/s; head -c 200M /dev/urandom | split -a 6 -b 1900 - fs/s/; true")
n.terminate(); n.wait(); start(); time.sleep(8); within(30, lambda: status("fs/n")); d.s.close()  # for a late refusal
r = attempt("detach", "v", "--keep", "--force", "--data", "fs/n")
wrong(f"detach --keep exits {r.returncode}: {r.stderr}{[l for l in open('n.log') if 'refusing' in l]}") if r.returncode else right("the disk is sound")
PY
