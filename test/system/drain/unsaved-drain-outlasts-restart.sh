#!/bin/bash
# X124, docs/runbook.md: after `drain`, new jobs "exit 75, even after a restart". The data folder takes no writes for a while.
# drain exits 0 with a warning. The node is stopped, the disk is repaired, and the node starts and takes jobs again.
# Cause: drainCommand.Run (internal/cli/drain.go) only logs result.Unsaved, and the origins, which heard of the drain, do not hand it back.
# CONTROL=1 leaves the folder writable.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

mkdir n1; truncate -s 1G fs.img; mkfs.ext4 -q fs.img && mount -o loop fs.img n1 || broken "a file system"
farm $A; origin A; pub rc1; node 1
[ "$CONTROL" = 1 ] || chattr +i n1 || broken chattr
sb drain || right "drain exited $?: $(cat said)"
mv said answer; stop 1; chattr -i n1; node 1
sb run rc1 -- true && wrong "the host took a job, after drain had exited 0 with: $(tr '\n' ' ' <answer)"
right "the host is still drained"
