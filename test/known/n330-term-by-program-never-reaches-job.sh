#!/bin/bash
# Shows only sometimes.
# A cancel must reach the job (docs/hosts.md). A TERM that is sent to the processes of the swarmboot program, as `killall /path/to/swarmboot`,
# `kill $(pidof /path/to/swarmboot)` and `start-stop-daemon --stop --exec` do, never reaches the command: the job runs on, and `run` with it.
# Cause: internal/platform/process/keeper.go, pass, takes the keeper's own copy of a signal for proof that the whole group had it. The keeper
# is the same executable as `run`, so whatever picks processes by their program picks both. The last release's witness was `cat`, and passes.
# Only a private copy of the program is signalled. CONTROL=1 signals `run` alone.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right.
PORT=27300
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d "${TMPDIR:-/var/tmp}/sbr.XXXXXX"); cd "$W" || exit 2; PIDS=(); RUN=
cleanup() { [ -n "$RUN" ] && kill -9 "$RUN" 2>/dev/null; kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off SWARMBOOT_DATA=$W/n
await() { for _ in $(seq 50); do "$@" >/dev/null 2>&1 && return; sleep .1; done; return 1; }
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
await "$SB" images || exit 2
head -c 4M /dev/urandom >rc1.raw; "$SB" publish rc1.raw --format raw --name rc1 --to $O >/dev/null 2>&1 || exit 2
"$SB" node --listen 127.0.0.1:$((PORT + 1)) --memory 128MiB --no-keep-awake 2>node.log & PIDS+=($!)
await "$SB" status || exit 2
cp "$SB" jobs-copy || exit 2
./jobs-copy run rc1 -- sh -c 'trap "touch got; exit" TERM; touch ready; while :; do sleep .1; done' & RUN=$!
await test -e ready || exit 2; sleep .5
TARGETS=()
for p in /proc/[0-9]*; do [ "$p/exe" -ef jobs-copy ] && TARGETS+=("${p#/proc/}"); done # as killall and pidof do, given a path
[ "${CONTROL:-}" = 1 ] && TARGETS=("$RUN")
kill -TERM "${TARGETS[@]}" || exit 2
await test -e got || { echo "WRONG: 5 s after TERM to run (and ${#TARGETS[@]} processes in all), its command has had no signal and runs on"; exit 1; }
wait "$RUN"; echo "the command got TERM, and run exited with $?"; RUN=
