#!/usr/bin/env bash
# N661: L7 (a disk lasts over node restarts). A node is stopped cleanly and comes back with /sys hidden, and the file system is never unmounted.
# A running job's disk was refused until the node could see /sys again.
# Cause: the disk was unsynced, and without /sys nothing showed that its file system had not been mounted anew.
# CONTROL=1 leaves /sys in sight.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 8)
sh("truncate -s 1G dev; mkfs.ext4 -q dev; mkdir fs; mount -o loop dev fs")
def start(hidden): return node_in("fs/n", prefix=("unshare", "-m", "sh", "-c", 'mount -t tmpfs none /sys && exec "$@"', "-") if hidden else ())
def refusal(vm):
    time.sleep(2); r = attempt("detach", vm, "--keep", "--force", "--data", "fs/n"); return r.returncode and r.stderr.strip()[-330:]
n = start(False)
job = daemon("job", "run", "a", "--vm", "job", "--data", "fs/n", "--", "sh", "-c", 'qemu-io -f raw -c "write 0 4k" "$SWARMBOOT_URI" >/dev/null && touch wrote; sleep 60')
until(lambda: os.path.exists("wrote")); n.terminate(); n.wait(); n = start(not CONTROL); b = refusal("job")
if not b: right("the disk was kept")
n.terminate(); n.wait(); start(False); assert not refusal("job")
wrong("until it saw /sys again, " + b)
PY
