#!/usr/bin/env bash
# N1667: R12: a tagged image that a host boots in every job is never placed once 64 newer releases exist, of whatever other images.
# The manual gives no such limit. Cause: Origin.announce (internal/origin/announce.go) lists only the newest 64 releases, and
# earnedImages.review (internal/node/earned.go) passes over an earned image that the list lacks.
# CONTROL=1 publishes 63 newer ones.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A = "127.0.0.1:7000"; farm(A)
daemon("origin", "origin", "--listen", A, "--store", "s")
until(answers)
open("golden.raw", "wb").write(os.urandom(16 << 20)); must("publish", "golden.raw", "--format", "raw", "--name", "golden", "--tag", "stable")
for i in range(63 if CONTROL else 64):
    open(f"x{i}.raw", "wb").write(os.urandom(8192)); must("publish", f"x{i}.raw", "--format", "raw", "--name", f"x{i}")
plain_node(1, "--memory", "256MiB")
for _ in range(40): must("run", "stable", "--data", "n1", "--", "qemu-io", "-r", "-f", "raw", "{uri}", "-c", "read 0 4k")
held = lambda: json.loads(must("status", "--data", "n1", "--json"))["cache"]["bytes"] >> 10
within(30, lambda: held() >= 16 << 10) or wrong(f"30 s after 40 jobs on the image, its rack holds {held()} of 16384 KiB")
right("the rack holds the image")
PY
