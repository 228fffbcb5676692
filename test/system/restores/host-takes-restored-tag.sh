#!/bin/bash
# X137, docs/origins.md: after a restore and `forget --lost-history`, the farm gives tags again. In the backup, latest is at rc1,
# which was removed later. The farm lists and exports latest, but a host that heard of the removal exits 75 for it, for ever.
# Cause: the host's Ledger (isRemoved in internal/origin/catalog/ledger.go) keeps removals over a pardon, and tells no origin of them.
# CONTROL=1 leaves out the rm.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
node() { ${AS:-} "$SB" node --listen "127.0.0.1:741$1" --data "$W/n$1" --memory 128MiB --no-keep-awake "${@:2}" 2>>"n$1.log" & PID[$1]=$!
  await 15 "$SB" status --data "n$1" || broken "node $1"; }
stop() { local p; for p; do kill "-${SIG:-TERM}" "${PID[$p]}"; wait "${PID[$p]}"; done 2>/dev/null; }
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; node 1; pub rc1 --tag latest; sb run latest -- true && sb backup --store sA --out backup || broken backup; pub rc2 --tag latest
[ "$CONTROL" = 1 ] || sb rm rc1 || broken rm
sleep 2; stop A; rm -r sA; cp -a backup sA; origin A; await 20 sb forget --lost-history; sleep 5; sb forget --lost-history
await 15 sb run latest -- true && right "the host takes the tag"
mv said answer; gives latest rc1 || right "the farm does not give that tag either"
wrong "the farm exports latest as rc1, and the host says: $(tail -n 1 answer)"
