#!/usr/bin/env bash
# N2164, docs/hosts.md: `--ttl 0` is never, and `run --resume` never deletes a disk.
# A resume gives a disk `--ttl 0`. After a job of `run --resume`, the disk has its earlier ttl again, which deletes it.
# Cause: the job's start undid a resume that no write had followed, and its end put back all that it had found.
# CONTROL=1 has a guest write after each `--ttl 0`.
. "${LIB:?}/preamble.bash"
farm $A; origin A; pub rc1; node 1
write=(qemu-io -f raw -c 'write 0 4k') guest=(true) failures=
[ "$CONTROL" != 1 ] || guest=("${write[@]}")
lasts() { "$SB" vms --json | jq -e ".. | select(.vm? == \"$1\") | .expires? // empty" >/dev/null && failures+="$2; "; }

exits 0 attach rc1 --vm kept; exits 0 detach kept --keep --ttl 1h
"${guest[@]}" "$("$SB" attach rc1 --vm kept --resume --ttl 0)" >io.log || broken "the guest"
exits 0 run rc1 --vm kept --resume -- "${write[@]}" '{uri}'
lasts kept "a job after attach --resume --ttl 0"

exits 0 attach rc1 --vm attached --ttl 1h
exits 0 run rc1 --vm attached --resume --ttl 0 -- "${guest[@]}" '{uri}'
lasts attached "run --resume --ttl 0"
[ -z "$failures" ] || wrong "the disk expires after $failures"
right "neither disk expires"
