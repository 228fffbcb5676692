#!/usr/bin/env bash
# N1525: Promises 7 and 6: an interrupted command never undoes a later one. `rm NAME` is killed while its request is held up on the network.
# A later `publish` binds NAME for the first time, and exits 0. The request then arrives, and removes the new image and its name for ever.
# Cause: State.remove (internal/origin/catalog/names.go) compares Command.Began with tags' moves only, and not with the name's binding.
# CONTROL=1 lets each `rm` end before the publish. The link stalls at each packet in turn, with a name for each.
. "${LIB:?}/preamble.bash"
in_python interrupted.py <<'PY'
publish("base"); safe = []
for n in range(1, 15):
    name = f"rc{n}"
    if CONTROL: attempt("rm", name)
    elif not interrupted(n, "rm", name):
        if n == 1: broken("the link did not stall")
        continue
    if publish(name, attempt).returncode == 0 and name in images(): safe.append(name)
healed.set(); time.sleep(3); now = images()  # a time in which the late request must not act
for name in safe:
    if name not in now: wrong(f"publish of {name} exited 0, and an rm killed before it began removed it; publishing again says: {publish(name, attempt).stderr.strip()}")
right(f"{len(safe)} images stand")
PY
