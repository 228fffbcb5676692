#!/bin/bash
# Runs alone.
# W7 (a full host can still keep, expire, detach and drain). N540 again, with 60 guests that go on trying to write, 50 times a second.
# The node's half of the reserve is there when `detach --keep` begins. It is soon gone, and the keep fails with "no space left on device", or the drain is not saved.
# The cause was that a guest's new file took each inode that the node had freed, before the node tried again.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 has each guest try once.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/../farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8)
sh("truncate -s 1G dev; mkfs.ext4 -q -N 2048 dev; mkdir fs; mount -o loop dev fs; mkdir fs/other"); mounts.append(W + "/fs")
daemon("n", "node", "--listen", "127.0.0.1:23200", "--data", "fs/n", "--memory", "128MiB", "--no-keep-awake"); until(lambda: status("fs/n"))
failed = Disk("a", "failed", "fs/n"); assert failed.write(0, b"1" * 4096) == 0; failed.s.close()
guests = [Disk("a", f"v{i}", "fs/n") for i in range(60)]; time.sleep(1)
try:
    for i in range(9999): open(f"fs/other/{i}", "w").close()
except OSError: pass
def guest(d):
    time.sleep(random.random() / 50)
    try:
        while d.write(0, b"2" * 4096) and not CONTROL: time.sleep(.02)
    except (OSError, EOFError): pass
for d in guests: threading.Thread(target=guest, args=(d,), daemon=True).start()
def reserve(): return sp.getoutput("find fs/n -path '*reserve*' -type f | wc -l")
time.sleep(2); before = reserve()
results = [sb(*a, "--data", "fs/n", check=False) for a in (("detach", "failed", "--keep"), ("drain",))]
text = f"the reserve went from {before} files to {reserve()}, and keep and drain gave {[(r.returncode, r.stderr.strip()[-120:]) for r in results]}"
finish(1, "WRONG: " + text) if any(r.returncode or "not saved" in r.stderr for r in results) else finish(0, text)
PY
