#!/usr/bin/env bash
# N1658: Promises O2 and U2: exit 1 means "would fail again", and a backup that is not whole exits 75.
# A `backup` that gets TERM, as at a shutdown, prints only "context canceled" and exits 1. The same command then succeeds.
# Cause: BackUp (internal/origin/offline/backup.go) returns the context's error bare, and not through retry.Later.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A; head -c 300M /dev/urandom >rc1.raw; pub rc1; rm rc1.raw
"$SB" backup --store sA --out backup >said 2>&1 & backup=$!
until [ -d backup.incomplete/packs ] || ! kill -0 $backup 2>/dev/null; do :; done
[ "$CONTROL" = 1 ] || kill $backup
wait $backup; code=$?
[ $code != 1 ] || ! "$SB" backup --store sA --out backup >last.log 2>&1 || wrong "the backup exited 1 ($(cat said)), and its repeat succeeded"
right "the backup exited $code"
