#!/usr/bin/env bash
# X141: a standalone run cannot start without an origin, even with every piece cached.
# Cause: its cache holds no names.
# CONTROL=1 leaves the origin up.
# Open bug.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1
job=(run rc1 --stale-ok --standalone --cache-dir c -- qemu-img compare -f raw -F raw rc1.raw '{uri}')
"$SB" "${job[@]}" >job.log 2>&1 || broken "the first run"
[ "$CONTROL" = 1 ] || stop A
exits 0 "${job[@]}"
right "the run booted from its cache"
