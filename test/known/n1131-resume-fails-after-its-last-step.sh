#!/bin/bash
# hosts, A disk's life (a kept disk whose resume fails stays as it was). `attach --resume` cannot print its result, and exits with a failure.
# The clean-up's plain `detach` then deletes the disk. A TERM just as the node answers does the same.
# Cause: the node has resumed the disk while its caller was there, and never hears what became of the answer.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. CONTROL=1 leaves out the resume.
exec unshare -n -m python3 - "${1:?path of swarmboot}" "$(dirname "$0")/farm.py" <<'PY'
import sys; exec(open(sys.argv[2]).read())
O = os.environ["SWARMBOOT_ORIGINS"] = "127.0.0.1:23190"
origin(); until(lambda: sb("images", check=False).returncode == 0); image("a", 8); node(0); until(lambda: status("n0"))
sb("attach", "a", "--vm", "v", "--data", "n0"); sb("detach", "v", "--keep", "--data", "n0")
if not CONTROL: assert sp.run([SB, "attach", "a", "--vm", "v", "--resume", "--data", "n0"], stdout=open("/dev/full", "w")).returncode
sb("detach", "v", "--data", "n0")
finish(0, "the disk is still kept") if os.path.exists("n0/vms/v") else finish(1, "WRONG: the resume failed, and the clean-up deleted the kept disk")
PY
