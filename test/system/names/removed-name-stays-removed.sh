#!/bin/bash
# X116, promise 7: "a removed name never comes back". A lone origin is stopped cleanly just after an rm, and then loses its log.
# After the steps in docs/origins.md, by which it "keeps its images, and loses its tags", the removed name is live again.
# Cause: rm is answered before Origin.bury (internal/origin/shelf.go), which runs on a timer and not at a stop, writes the tombstone.
# CONTROL=1 waits 3 s before the stop.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc0
for n in 1 2 3; do # the timer may come in between
  pub rc$n; sb rm rc$n || broken rm; [ "$CONTROL" = 1 ] && sleep 3
  stop A; rm sA/log.json sA/state.json; origin A; sleep 2; sb forget --lost-history; await 20 gives rc0 rc0 || broken "the origin"
  gives rc$n rc$n && wrong "rm rc$n had exited 0, and the name is live again"
done
right "the names stay removed"
