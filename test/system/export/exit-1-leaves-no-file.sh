#!/usr/bin/env bash
# N1725: E1, promise 7: `export` needs no root, and a command that exits 1 has changed nothing.
# No fault. In a drop folder, which its user may write to but not list, `export` writes the whole file, gives it its name and exits 1. A repeat says that it exists.
# Cause: export.Write (image/export/export.go) opens the folder, to sync it, only after the rename. With CONTROL=1 the folder is readable.
. "${LIB:?}/preamble.bash"
MEMORY=256MiB
name_origins $A; origin A; SIZE=8M pub base
mode=733; [ "$CONTROL" != 1 ] || mode=777
{ mkdir -m $mode drop && cp "$SB" swarmboot && chmod 755 . swarmboot && chmod 644 sb.toml && install -m 600 -o 65534 k theirs; } || exit 2
setpriv --reuid 65534 --regid 65534 --clear-groups ./swarmboot export base drop/out.raw --config sb.toml --key theirs >said 2>&1; code=$?
if [ $code != 0 ] && [ -e drop/out.raw ]; then wrong "exit $code, and the file is there: $(cat said)"; fi
[ $code = 0 ] || grep -q drop said || exit 2
right "exit $code"
