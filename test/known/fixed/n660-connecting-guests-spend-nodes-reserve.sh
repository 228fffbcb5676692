#!/bin/bash
# W7 (a full host can still keep, expire, detach and drain). Another program uses up the inodes of the data file system.
# Ten guests whose disks were attached before then connect, and write nothing. After that `detach --keep` fails with "no space left on device", and a drain is not saved.
# The cause was that each guest kept two inodes of the reserve (clients/ and its marker), down to the last part.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 has the guests connect before the host fills.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
sh("truncate -s 1G dev; mkfs.ext4 -q -N 1024 dev; mkdir fs; mount -o loop dev fs; mkdir fs/other"); mounts.append(W + "/fs")
daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", "fs/n", "--memory", "128MiB", "--no-keep-awake"); until(lambda: status("fs/n"))
failed = Disk("a", "failed", "fs/n"); assert failed.write(0, b"1" * 4096) == 0; failed.s.close()
sockets = [json.loads(sb("attach", "a", "--vm", f"v{i}", "--data", "fs/n", "--json").stdout)["socket"] for i in range(10)]
def connect(path):
    s = socket.socket(socket.AF_UNIX); s.connect(path); take(s, 18); s.sendall(struct.pack(">I8sII", 3, b"IHAVEOPT", 1, 0)); take(s, 10); return s
if CONTROL: guests = [connect(p) for p in sockets]
time.sleep(1)
try:
    for i in range(9999): open(f"fs/other/{i}", "w").close()
except OSError: pass
if not CONTROL: guests = [connect(p) for p in sockets]
time.sleep(2); reserve = sp.getoutput("find fs/n -path '*reserve*' -type f | wc -l")
results = [sb(*a, "--data", "fs/n", check=False) for a in (("detach", "failed", "--keep"), ("drain",))]
text = f"{reserve} files of the reserve are left, and keep and drain gave {[(r.returncode, r.stderr.strip()[-200:]) for r in results]}"
finish(1, "WRONG: " + text) if any(r.returncode for r in results) else finish(0, text)
PY
