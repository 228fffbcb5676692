#!/bin/bash
# X112, docs/origins.md: "A command that exits 0 has made its change." One bit of a lone origin's log.json is flipped.
# It no longer gives tags, and the only cure without a backup is to delete the log, which loses all of them. The manual admits it.
# Cause: the tags are only in log.json and state.json, and files.read (internal/origin/raftlog/files.go) gives up both for any damage.
# CONTROL=1 flips nothing.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1 --tag stable; stop A; origin A; pub rc2 --tag latest; stop A
[ "$CONTROL" = 1 ] || python3 -c 'f = open("sA/log.json", "r+b"); d = f.read(); at = len(d) // 2; f.seek(at); f.write(bytes([d[at] ^ 1]))'
start_origin A && await 8 gives stable rc1 && gives latest rc2 && right "the origin has its tags"
stop A; rm -f sA/log.json sA/state.json; origin A; sleep 2; sb forget --lost-history; await 20 gives rc1 rc1 || broken "the origin"
gives stable rc1 && gives latest rc2 || wrong "one flipped bit has cost the tags: $(cat said)"
right "the tags are recovered"
