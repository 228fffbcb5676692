#!/bin/bash
# X107, docs/publishing.md: `tag` "is safe to repeat: it then moves nothing". Each repeat adds a move from rc2 to rc2.
# A tag remembers 1,000 moves, so a job that sets it regularly pushes out the real ones. --back then fails, and gc removes its target.
# Cause: State.tag (internal/origin/catalog/tag.go) records a move to where the tag is, and Tag.with drops the oldest for it.
# CONTROL=1 does not repeat it.
# Usage: $0 PATH_TO_SWARMBOOT, as root. Exits 1 on the bug, 0 when the product is right, 2 if the set-up failed.
. "$(dirname "$0")/../lib/start-store.bash"
pub() { [ -e "$1.raw" ] || head -c "${SIZE:-4M}" /dev/urandom >"$1.raw"; await 20 sb publish "$1.raw" --force-raw --name "$1" "${@:2}" || broken "publish $1"; }
gives() { rm -f got.raw; timeout 20 "$SB" export "$1" got.raw "${@:3}" >said 2>&1 && cmp -s got.raw "$2.raw"; } # gives WORD IMAGE
export HOME=$W XDG_CACHE_HOME=$W/cache TMPDIR=$W SWARMBOOT_CONFIG=$W/sb.toml SWARMBOOT_KEY=$W/k SWARMBOOT_DATA=$W/n1 SWARMBOOT_MONITOR=off
: >sb.toml; sb keygen --out k || broken keygen

farm $A; origin A; pub rc1 --tag latest; pub rc2; sb tag rc2 latest && sb tags latest || broken tag; before=$(wc -l <said)
[ "$CONTROL" = 1 ] || sb tag rc2 latest; sb tags latest
[ "$(wc -l <said)" = "$before" ] && right "the history is as it was"
for ((n = 1; n < 1000 && SECONDS < 90; n++)); do sb tag rc2 latest; done
sb tag --back latest --if rc2 && wrong "a repeated tag adds a move to the history"
mv said answer; sb gc --keep-last 1; gives rc1 rc1 && fate=spares || fate=removes
wrong "a repeated tag adds a move. After $n repeats, gc --keep-last 1 $fate the previous release, and --back says: $(cat answer)"
