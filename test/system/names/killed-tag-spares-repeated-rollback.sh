#!/usr/bin/env bash
# N1581: Promise 7: an interrupted command never undoes a later one. `tag rc2 T` is killed while its request is held up on the network.
# `tag --back T --if rc2` then exits 0 and says that T is at rc1, since rc2 was rolled back once before. The request arrives, and T moves to rc2.
# Cause: State.tag (internal/origin/catalog/tag.go) returns on repeats() without recording a move, so checkMove voids no earlier command.
# CONTROL=1 rolls back with a plain `tag rc1 T`. The link stalls at each packet in turn, with a tag for each.
. "${LIB:?}/preamble.bash"
in_python interrupted.py <<'PY'
publish("rc1"); publish("rc2"); said = {}
for n in range(1, 15):
    t = f"t{n}"; must("tag", "rc1", t); must("tag", "rc2", t); must("tag", "--back", t, "--if", "rc2")
for n in range(1, 15):
    t = f"t{n}"
    if interrupted(n, "tag", "rc2", t):
        r = attempt("tag", "rc1", t) if CONTROL else attempt("tag", "--back", t, "--if", "rc2")
        if r.returncode == 0 and t in images()["rc1"]: said[t] = (r.stdout + r.stderr).splitlines()[0]
    elif n == 1: broken("the link did not stall")
healed.set(); time.sleep(3); now = images()  # a time in which the late request must not act
for t in said:
    if t not in now["rc1"]: wrong(f"the rollback exited 0 ({said[t]}), and then the command killed before it moved {t} to rc2")
right(f"{len(said)} rollbacks stand")
PY
