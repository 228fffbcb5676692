#!/usr/bin/env bash
# N1668: C17, O2: `publish` with 17 `--tag` flags exits 2 with "--tag: a farm has at most 16 origins". No such limit on tags is documented.
# Cause: checkValues (internal/cli/values.go) applies originapi.MaxOrigins to every flag that has an entry in `checks`.
# CONTROL=1 gives 16 tags.
. "${LIB:?}/preamble.bash"
in_python <<'PY'
A = "127.0.0.1:7000"; farm(A)
daemon("origin", "origin", "--listen", A, "--store", "s")
until(answers)
open("rc1.raw", "wb").write(os.urandom(1 << 20))
r = attempt("publish", "rc1.raw", "--format", "raw", "--name", "rc1", *[f"--tag=team{i}" for i in range(16 if CONTROL else 17)])
r.returncode and "origins" in r.stderr and wrong("publish exits", r.returncode, r.stderr.strip())
right("publish exits", r.returncode)
PY
