#!/bin/bash
# N425: W7 (a full host can still keep, detach and drain), L7. N301 again. Another program fills the data folder's btrfs, last with small files, and the node is restarted.
# It spends its whole reserve, cannot make its sockets, may refuse a sound disk, and takes no command until somebody makes room.
# The cause was that the reserve was only data blocks, and a socket or record on btrfs needs room for metadata, which has chunks of its own.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves the room.
# Runs alone.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../lib/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
sh("truncate -s 1000M dev; mkfs.btrfs -q -K dev >/dev/null; mkdir fs; mount -o loop dev fs"); mounts.append(W + "/fs")
def start(): return daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", "fs/n", "--memory", "128MiB", "--no-keep-awake")
n = start(); until(lambda: status("fs/n")); d = Disk("a", "v", "fs/n"); time.sleep(1.5)
for i in range(60): assert d.write(i % 8 << 20, os.urandom(1 << 20)) == 0
if not CONTROL: sh("exec 2>/dev/null; cat /dev/zero >fs/filler; mkdir fs/s; head -c 200M /dev/urandom | split -a 6 -b 1900 - fs/s/; true")
n.terminate(); n.wait(); start(); time.sleep(8); d.s.close()
r = sb("detach", "v", "--keep", "--force", "--data", "fs/n", check=False)
finish(1, f"WRONG: detach --keep exits {r.returncode}: {r.stderr}{[l for l in open('n.log') if 'refusing' in l]}") if r.returncode else finish(0, "right")
PY
