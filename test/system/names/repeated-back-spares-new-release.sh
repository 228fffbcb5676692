#!/bin/bash
# X119, promise 7: an interrupted command never undoes a later one. docs/origins.md says to repeat a command that exits 75.
# `tag --back latest` makes its move, and exits 75 since it cannot print. rc3 is released. The repeat rolls rc3 back as well.
# Cause: State.repeats (internal/origin/catalog/undo.go) knows a repeat only by the tag's last move being a --back.
# CONTROL=1 adds --if rc2.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1 --tag latest; pub rc2 --tag latest
back=(tag --back latest); [ "$CONTROL" = 1 ] && back+=(--if rc2)
"$SB" "${back[@]}" >/dev/full 2>first; code=$?
[ $code = 75 ] || right "it exited $code, so nobody repeats it: $(cat first)"
grep -q -- '--if rc2' first && back=(tag --back latest --if rc2) # it says what to repeat
pub rc3 --tag latest; sb "${back[@]}"; mv said second
gives latest rc3 || wrong "the repeat of a rollback of rc2 undid the release of rc3: $(cat second)"
right "latest stays at rc3"
