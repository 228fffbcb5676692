#!/usr/bin/env bash
# N1581: Promise 7: an interrupted command never undoes a later one. `untag T` is killed while its request is held up on the network.
# A repeated `publish rc1 --tag T` then exits 0 and says that T is at rc1. The request arrives, and T is deleted.
# Cause: catalog/names.go, State.release, records nothing if the tag is at the image already, so checkMove voids no earlier command.
# CONTROL=1 uses `tag rc1 T` in place of the publish. The link stalls at each packet in turn, with a tag for each.
. "${LIB:?}/preamble.bash"
in_python interrupted.py <<'PY'
publish("rc1"); said = {}
for n in range(1, 141): must("tag", "rc1", f"t{n}")
for n in range(1, 141):
    t = f"t{n}"
    if interrupted(1 + n % 14, "untag", t):
        r = attempt("tag", "rc1", t) if CONTROL else attempt("publish", "rc1.raw", "--format", "raw", "--name", "rc1", "--tag", t)
        if r.returncode == 0 and t in images()["rc1"]: said[t] = [l for l in r.stdout.splitlines() if l.startswith(t)]
    elif n == 1: broken("the link did not stall")
healed.set(); time.sleep(3); now = images()  # a time in which the late request must not act
for t in said:
    if t not in now["rc1"]: wrong(f"the later command exited 0 with {said[t]}, and then the untag that was killed before it deleted {t}")
right(f"{len(said)} tags stand")
PY
