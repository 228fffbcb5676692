#!/usr/bin/env bash
# N1524: gc keeps a tag's earlier images so that the tag can be rolled back. After three releases that were each rolled back, it keeps those three,
# and removes for ever the one image that `tag --back` leads to, so the rollback exits 1.
# Cause: Tag.earlier (internal/origin/catalog/tag.go) counts undone moves, which Tag.previous (undo.go) skips.
# CONTROL=1 has only two such releases.
. "${LIB:?}/preamble.bash"
in_python interrupted.py <<'PY'
for name in "rc1", "rc2": publish(name); must("tag", name, "latest")
for name in ["rc3", "rc4", "rc5"][:2 if CONTROL else 3]:
    publish(name); must("tag", name, "latest"); must("tag", "--back", "latest", "--if", name)
must("gc", "--prefix", "rc", "--keep-last", "3")
r = attempt("tag", "--back", "latest", "--if", "rc2")
wrong(f"after gc the tag cannot go back one step: {r.stderr.strip()}") if r.returncode else right(r.stdout.strip())
PY
