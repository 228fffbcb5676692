#!/bin/bash
# X109, promise 7: a change is lost only if every copy of it is rolled back. A farm is restored from a backup, and stops since a host
# shows that a change is missing. B's own newer store is then found, and B is started on it. The only log with that change is overwritten.
# Cause: Member.considerLogs (internal/origin/raftlog/member/wake.go) takes the log with the higher term, even one that lacks its changes.
# CONTROL=1 stops A first, as docs/origins.md says.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A $B; origin A; origin B; node 1; pub rc1 --tag latest; pub rc2; sb backup --store sA --out backup || broken backup
sb tag rc2 latest && sb run latest -- true || broken tag; stop A B; mv sB newer; rm -r sA; cp -a backup sA; origin A; origin B
stopped() { ! sb run latest -- true && grep -q lost-history said; }; await 30 stopped || broken "the farm has not noticed the loss"
stop B; rm -r sB; mv newer sB
[ "$CONTROL" = 1 ] || { start_origin B; await 10 gives latest rc2 && right "the farm took the newer log"; }
stop A B; rm sA/log.json sA/state.json; origin A; origin B
await 20 gives latest rc2 || wrong "the newer store no longer has the move to rc2: $(tail -n 1 said)"
right "the newer log is intact"
