#!/usr/bin/env bash
# X189: Promise O2: exit 1 means that the command would fail again, and a full machine gives 75.
# A publish to an origin whose disk is full exits 1. The same command succeeds once there is room.
# Cause: Origin.receive (internal/origin/upload.go) returns the store's ENOSPC without retry.Later. CONTROL=1 does not fill the disk.
. "${LIB:?}/preamble.bash"
SIZE=2M

mkdir fs && mount -t tmpfs -o size=64M none fs && mkdir fs/store && ln -s fs/store sA || broken set-up
name_origins $A; origin A; pub rc1; head -c 20M /dev/urandom >rc2.raw
[ "$CONTROL" = 1 ] || fill fs
"$SB" publish rc2.raw --format raw --name rc2 &>said; code=$?
rm -f fs/filler; pub rc2
[ $code != 1 ] || wrong "exit 1, and the repeat succeeds: $(tail -n 1 said)"
right "exit $code"
