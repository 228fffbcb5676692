# For the scripts that leave a host no inodes: an origin with the image a, and a node in fs/n, which shares a small ext4 with fs/other.
def start(): return node_in("fs/n", memory="576MiB")
def small_host(inodes):  # returns its node
    lone_origin(); image("a", 8)
    sh(f"truncate -s 1G dev; mkfs.ext4 -q -N {inodes} dev; mkdir fs; mount -o loop dev fs; mkdir fs/other")
    return start()
def reserve(): return sp.getoutput("find fs/n -path '*reserve*' -type f | wc -l")
def use_up_inodes():  # once the node has filled its reserve
    sh("own fs"); until(lambda: reserve() == "16")
    try:
        for i in range(9999): open(f"fs/other/{i}", "w").close()
    except OSError: pass
def attach(vm, *flags): return json.loads(sb("attach", "a", "--vm", vm, *flags, "--data", "fs/n", "--json").stdout)["socket"]
def connect(path): d = object.__new__(Disk); d.connect(path); return d
def leave_failed_disk(): d = connect(attach("failed")); assert d.write(0, b"1" * 4096) == 0; d.s.close()
def keep_and_drain(note=""):  # ends the script
    time.sleep(2); before = reserve()
    results = [attempt(*a, "--data", "fs/n") for a in (("detach", "failed", "--keep"), ("drain",))]
    text = f"{note}the reserve went from {before} files to {reserve()}, and keep and drain gave {[(r.returncode, r.stderr.strip()[-200:]) for r in results]}"
    wrong(text) if any(r.returncode or "not saved" in r.stderr for r in results) else right(text)
