#!/bin/bash
# Shows only sometimes.
# An idle node keeps the memory that it took beforehand, although the v1 cgroup that it shares with its VMs is full.
# Cause: limitedGroups (internal/node/memory/cgroup.go) knows only v2. The cgroup here is made-up files in a mount namespace of its own, so nothing is killed.
# Usage: $0 PATH_TO_SWARMBOOT. Exits 0 when the product is right, 1 on the bug, and 2 if the set-up failed. Needs root. CONTROL=1 makes it a v2 cgroup.
PORT=28070
set -u
SB=$(realpath "${1:?path of swarmboot}"); W=$(mktemp -d); cd "$W" || exit 2; PIDS=()
cleanup() { kill "${PIDS[@]}" 2>/dev/null; wait 2>/dev/null; cd /; rm -rf "$W"; }
trap cleanup EXIT
O=127.0.0.1:$PORT; echo "origins = [\"$O\"]" >sb.toml
export SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_MONITOR=off
"$SB" keygen --out k >/dev/null || exit 2
"$SB" origin --listen $O --store s 2>origin.log & PIDS+=($!)
for _ in $(seq 50); do "$SB" images >/dev/null 2>&1 && break; sleep .1; done
head -c 256M /dev/urandom | "$SB" publish - --format raw --size 256M --name rc1 --to $O >/dev/null 2>&1 || exit 2
mkdir cg; echo $((2 << 30)) | tee cg/memory.max >cg/memory.limit_in_bytes; echo 0 | tee cg/memory.current >cg/memory.usage_in_bytes
echo "hierarchical_memory_limit $((2 << 30))" >cg/memory.stat
if [ "${CONTROL:-}" = 1 ]; then echo 0::/ >cgroup; kind="cgroup2 cgroup2 rw"; else echo 1:memory:/ >cgroup; kind="cgroup cgroup rw,memory"; fi
echo "30 1 0:26 / $W/cg rw - $kind" >mountinfo
# shellcheck disable=SC2016
unshare -m sh -c 'mount --bind cgroup /proc/$$/cgroup && mount --bind mountinfo /proc/$$/mountinfo && exec "$@"' - \
  "$SB" node --listen 127.0.0.1:$((PORT + 1)) --data n --memory 1GiB --no-keep-awake 2>node.log & NODE=$!; PIDS+=($NODE)
mib() { awk '/^VmRSS:/ {print int($2 / 1024)}' /proc/$NODE/status; }
for _ in $(seq 300); do [ "$(mib)" -gt 200 ] && break; sleep .1; done
[ "$(mib)" -gt 200 ] || { cat node.log; exit 2; }
echo $((2000 << 20)) | tee cg/memory.current >cg/memory.usage_in_bytes; sleep 5
if [ "$(mib)" -gt 150 ]; then echo "WRONG: the idle node holds $(mib) MiB in a full cgroup"; exit 1; fi
