#!/usr/bin/env bash
# N1522: Promises C12 and O13: `gc --keep-last N` keeps the N newest releases, also of a store that an earlier release wrote.
# Under 0.4.0, builds 2 to 4 are published with --min-origins 1 while one origin hangs, and build 5 while the other does. They meet again,
# and 0.4.0's gc keeps all four, since it cannot order them. After the upgrade, the same `gc --keep-last 2` removes build 5, the newest.
# Cause: olderCatalog.addMeanings (internal/origin/catalog/upgrade.go) drops olderName.Seq, which marked such images, and
# State.replaced (retention.go) then takes their arbitrary numbers for their order.
. "${LIB:?}/preamble.bash"
SIZE=2M
release bd3661c

BIN=$OLD; rm k; "$BIN" keygen --out k >/dev/null 2>&1 || broken keygen
farm $A $B
origin A; origin B; pub build-1
signal() { [ "$CONTROL" = 1 ] || kill "-$1" "${PID[$2]}"; }
signal STOP B; sleep 1; for n in 2 3 4; do pub build-$n --min-origins 1; done
signal STOP A; signal CONT B; sleep 2; pub build-5 --min-origins 1
signal CONT A; await 30 "$BIN" images --check || broken "the origins have not met again"
"$BIN" gc --keep-last 2 >last.log 2>&1 && ! grep -q 'removed build-[45]' last.log || broken "gc before the upgrade"

BIN=$SB; stop A; origin A; stop B; origin B
await 20 "$SB" images --check || broken "the upgrade"
"$SB" gc --keep-last 2 >gc.log 2>&1
left=$("$SB" images --json 2>last.log | jq -r 'map(select(.removed | not).name) | sort | join(" ")')
[ -n "$left" ] || broken images
[[ $left = *build-4*build-5* ]] || wrong "of build-1 to build-5, gc --keep-last 2 has left: $left"
right "gc has left $left"
