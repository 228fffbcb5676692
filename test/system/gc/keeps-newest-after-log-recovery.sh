#!/usr/bin/env bash
# N1522: Promises C12 and G13: `gc --keep-last N` keeps the N newest releases, and a lone origin whose log is deleted keeps its images.
# After that documented recovery, every image that was ever published with --store ranks as the newest. The pipeline's next
# `gc --keep-last 2` keeps the two oldest builds, and removes the newest ones for ever (their tags are gone too, so none is spared).
# Cause: a store's record stays `unranked` after the log has ranked it (Origin.takeStrays, internal/origin/shelf.go), and
# State.number (internal/origin/catalog/found.go) puts every unranked record last.
. "${LIB:?}/preamble.bash"
SIZE=2M

name_origins $A; origin A
for n in 1 2; do
  if [ "$CONTROL" = 1 ]; then pub build-$n; else pub build-$n --store sA; fi
  await 10 "$SB" inspect build-$n || broken "the origin has not taken build-$n"
done
for n in 3 4 5; do pub build-$n; done
"$SB" gc --keep-last 2 --dry-run --json >before.json 2>last.log || broken "dry run"
[ "$(jq -c .removed before.json)" = '["build-1","build-2","build-3"]' ] || broken "before the recovery, gc would remove $(jq -c .removed before.json)"

stop A; rm sA/log.json sA/state.json; origin A
await 20 "$SB" forget --lost-history || broken "forget --lost-history"

"$SB" gc --keep-last 2 >gc.log 2>&1
left=$("$SB" images --json 2>last.log | jq -r 'map(select(.removed | not).name) | sort | join(" ")')
[ -n "$left" ] || broken images
[[ $left = *build-4*build-5* ]] || wrong "of build-1 to build-5, gc --keep-last 2 has left: $left"
right "gc has left $left"
