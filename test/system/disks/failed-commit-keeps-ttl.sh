#!/usr/bin/env bash
# N1800, docs/hosts.md: a resume that no write follows never shortens the time for which a disk is kept.
# `run --resume --ttl 1h` writes nothing, and its commit fails or its disk is taken. The disk, once kept for 48 h, goes after 1 h.
# Cause: only life.Disk.JobEnded gave the longer time back, and these jobs end by other rules.
# CONTROL=1 leaves --ttl out.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; pub other; node 1
ttl=(--ttl 1h); [ "$CONTROL" != 1 ] || ttl=()
exits 1 run rc1 --vm vm --ttl 48h --keep-on-failure -- false
resume() {
  exits "$1" run rc1 --vm vm --resume "${ttl[@]}" "${@:2}"
  left=$("$SB" vms --json | jq '.. | .ttl_seconds? // empty')
  [ "$left" = 172800 ] || wrong "after a job with ${*:2}, the disk is kept for $left s"
}
resume 1 --commit other -- true
resume 0 -- "$SB" detach vm --keep
resume 0 -- "$SB" detach vm --force
right "the disk is still kept for 48 h"
