#!/usr/bin/env bash
# N423: M2 (`--memory` is a limit). A guest writes to a million separate places, which a node with --memory 128MiB takes in 90 MiB. A `commit` of that disk took it to 170.
# The cause was that Node.Changes gathered every changed range in one slice, and the API encoded it as one JSON value, all outside the budget.
# CONTROL=1 leaves out the commit.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
lone_origin(); image("a", 16); n = node(0); until(lambda: status("n0"))
uri = sb("attach", "a", "--vm", "v", "--data", "n0", "--size", "64G").stdout.strip()
sh(f"qemu-img bench -q -w -f raw -c 1000000 -d 16 -s 512 -S 16384 --pattern 7 '{uri}' >/dev/null")
def peak(): return next(int(l.split()[1]) for l in open(f"/proc/{n.pid}/status") if l.startswith("VmHWM")) >> 10
before = peak()
if not CONTROL: daemon("commit", "commit", "v", "--name", "c", "--to", O, "--data", "n0")
time.sleep(10); text = f"the node took {before} MiB for the writes, and then {peak()}"
wrong("with --memory 128MiB " + text) if peak() > 128 else right(text)
PY
